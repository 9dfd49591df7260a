-- Free space in each page keeps updates heap-only.
CREATE TABLE stock (id integer PRIMARY KEY, units bigint NOT NULL) WITH (fillfactor = 30);
CREATE TABLE accounts (id bigint PRIMARY KEY, points bigint NOT NULL) WITH (fillfactor = 70);
CREATE TABLE operations (
    till text COLLATE "C",
    sequence bigint,
    body text NOT NULL,
    outcome text NOT NULL,
    PRIMARY KEY (till, sequence)
);
CREATE SEQUENCE positions CACHE 100;

CREATE PROCEDURE sell(
    request_till text, request_sequence bigint, request_body text, products integer[], debits bigint[],
    account bigint, points_credit bigint, points_debit bigint, INOUT result text)
LANGUAGE plpgsql AS $$
DECLARE
    debited_count integer := 0;
    has_changed_points boolean := false;
BEGIN
    -- One item is in half of all baskets. If its row stayed locked while the commit waits for disks, the
    -- store would sell two baskets for each fsync. So this transaction commits at once, and a second one waits.
    PERFORM set_config('synchronous_commit', 'off', true);

    SELECT CASE WHEN body = request_body THEN 'replayed ' || outcome ELSE 'new idempotency_conflict' END
    INTO result FROM operations WHERE till = request_till AND sequence = request_sequence;

    IF result IS NULL THEN
        IF account <> 0 THEN
            UPDATE accounts SET points = points + points_credit - points_debit
            WHERE id = account AND (points_debit = 0 OR points >= points_debit);
            has_changed_points := FOUND;
            IF NOT FOUND THEN
                result := 'insufficient_points';
            END IF;
        END IF;

        WHILE result IS NULL AND debited_count < cardinality(products) LOOP
            UPDATE stock SET units = units - debits[debited_count + 1]
            WHERE id = products[debited_count + 1] AND units >= debits[debited_count + 1];
            IF FOUND THEN
                debited_count := debited_count + 1;
            ELSE
                SELECT format('insufficient_stock %s %s', id, least(units, debits[debited_count + 1] - 1))
                INTO result FROM stock WHERE id = products[debited_count + 1];
            END IF;
        END LOOP;

        IF result IS NULL THEN
            result := 'accepted ' || nextval('positions');
        ELSE
            -- A refusal is rare, and undoing it by hand spares every sale a subtransaction.
            FOR line IN 1..debited_count LOOP
                UPDATE stock SET units = units + debits[line] WHERE id = products[line];
            END LOOP;
            UPDATE accounts SET points = points - points_credit + points_debit
            WHERE id = account AND has_changed_points;
        END IF;
        INSERT INTO operations VALUES (request_till, request_sequence, request_body, result);
        result := 'new ' || result;
    END IF;
    COMMIT;

    -- This transaction's commit record follows all that the first one wrote or read, so the call returns only
    -- when that is durable on the quorum.
    PERFORM pg_logical_emit_message(true, '', '');
END
$$;
