openapi: 3.1.0
info:
  title: Valmere Escrow
  version: 0.5.0
  description: |
    The store API is served by each of a store's three nodes, the hub API by every node of every hub. The
    tags say which. Request bodies are strict: an unknown or repeated field, a wrong type or a fraction is
    refused with 400 and changes nothing. So is an unknown or repeated query parameter. In a store request, null stands
    for an absent field.
  license:
    name: Apache-2.0
    identifier: Apache-2.0
tags:
  - name: store
    description: |
      For tills. Every write is identified by `till` and `sequence`. For 7 days a repeated request gets the
      first outcome again, from any node. After 429, 5xx or a timeout, send the same request again.
  - name: hub
    description: |
      The chain-wide ledger. A read reflects everything that the ledger had merged when the read began, or
      fails with 503. Gift-card codes are masked.
  - name: node
    description: Served by every node.
security:
  - bearerToken: []

paths:
  /v1/sales:
    post:
      tags: [store]
      operationId: createSale
      summary: Sell a basket, all or nothing
      description: Waits at most 1 s for a borrow when the store's slice does not cover the basket.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/SaleRequest'}
            example: {till: '7', sequence: 1, lines: [{sku: '4006381333931', quantity: 2, unit_price: 149}]}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/voids:
    post:
      tags: [store]
      operationId: createVoid
      summary: Undo one sale of this store with its points and gift-card spend, or one order, delivery or write-off
      description: Voiding an identity that the store has not seen succeeds, and refuses that sale if it arrives later.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/VoidRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/returns:
    post:
      tags: [store]
      operationId: createReturn
      summary: Take goods back, and refund points or a gift card
      description: |
        A return that exceeds its original is refused by the store that holds the original. Any other store
        refuses a refund of points or to a gift card with `original_not_found`. It accepts a return without a refund,
        and the hub lists any excess as a discrepancy.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/ReturnRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/deliveries:
    post:
      tags: [store]
      operationId: createDelivery
      summary: Book delivered, transferred or found goods
      description: |
        The goods join the store's stock record and its slice at once. A store that is not connected accepts a sku that
        it does not know, lists it in `pending_lines`, and books it when it learns the item.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/DeliveryRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/write-offs:
    post:
      tags: [store]
      operationId: createWriteOff
      summary: Remove damaged, lost or transferred goods
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/WriteOffRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/item-blocks:
    post:
      tags: [store]
      operationId: createItemBlock
      summary: Set or remove this store's own block of some items
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/ItemBlockRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/counts:
    post:
      tags: [store]
      operationId: createCount
      summary: Set the store's stock records to what lies in the store
      description: |
        A decrease lowers the slice at once. An increase reaches the slice when the hub has merged the count, which also
        renews the item's found limit.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/CountRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/orders:
    get:
      tags: [store]
      operationId: listOpenOrders
      summary: List the orders that are neither replaced nor voided, oldest first
      responses:
        '200':
          description: At most 10,000 orders.
          content:
            application/json:
              schema:
                type: object
                required: [orders]
                properties:
                  orders:
                    type: array
                    items:
                      title: OpenOrder
                      type: object
                      required: [till, sequence, recorded_at, line_count]
                      properties:
                        till: {$ref: '#/components/schemas/Till'}
                        sequence: {$ref: '#/components/schemas/Count'}
                        recorded_at: {type: string, format: date-time}
                        line_count: {type: integer}
        default: {$ref: '#/components/responses/Problem'}
  /v1/pending-deliveries:
    get:
      tags: [store]
      operationId: listPendingDeliveries
      summary: List the delivered lines whose sku the store does not know
      responses:
        '200': {$ref: '#/components/responses/PendingDeliveries'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/pending-deliveries/{sku}:
    delete:
      tags: [store]
      operationId: discardPendingDeliveries
      summary: Drop the pending lines of a wrong sku
      parameters:
        - name: If-Match
          in: header
          description: The `ETag` of `GET /v1/pending-deliveries`. If the list has changed since, the answer is 412.
          schema: {type: string}
        - $ref: '#/components/parameters/Sku'
      responses:
        '200': {$ref: '#/components/responses/PendingDeliveries'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/accounts:
    post:
      tags: [store]
      operationId: createAccount
      summary: Sign up a loyalty account; refused while partitioned
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/AccountSignupRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/gift-cards:
    post:
      tags: [store]
      operationId: createGiftCard
      summary: Issue a gift card; refused while partitioned
      description: The receipt has the new `code`. A preprinted `code` that is in use gets `already_exists`.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/GiftCardIssueRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/gift-card-loads:
    post:
      tags: [store]
      operationId: createGiftCardLoad
      summary: Add an amount to a gift card; refused while partitioned
      description: >-
        Refused with `unknown_gift_card` or `gift_card_blocked`.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/GiftCardLoadRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/gift-card-transfers:
    post:
      tags: [store]
      operationId: createGiftCardTransfer
      summary: Move an amount to another gift card; refused while partitioned
      description: >-
        The source may be blocked, and the card of `to_code` must not be.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/GiftCardTransferRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/gift-card-blocks:
    post:
      tags: [store]
      operationId: createGiftCardBlock
      summary: Block a lost gift card
      description: >-
        The block is permanent. Unless the receipt's `mode` is `partitioned`, every connected store enforces it. Until
        then the answer is 503 `outcome_unknown`.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/GiftCardBlockRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/account-blocks:
    post:
      tags: [store]
      operationId: createAccountBlock
      summary: Block the account of a lost loyalty card
      description: >-
        The block is permanent. Unless the receipt's `mode` is `partitioned`, every connected store enforces it. Until
        then the answer is 503 `outcome_unknown`.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/AccountSignupRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/point-adjustments:
    post:
      tags: [store]
      operationId: createPointAdjustment
      summary: Credit, expire or transfer points, or close an account
      description: >-
        `goodwill` credits `account`. The other reasons debit it, even if it is blocked, and are refused while
        partitioned. `closure` also blocks it.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/PointAdjustmentRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/supplier-charges:
    post:
      tags: [store]
      operationId: createSupplierCharge
      summary: Queue a charge that reaches the supplier exactly once
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/SupplierChargeRequest'}
      responses:
        '202': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/prefetch:
    post:
      tags: [store]
      operationId: prefetch
      summary: Start the borrows that a sale will need; reserves nothing
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/PrefetchRequest'}
      responses:
        '202': {description: The hint was taken.}
        default: {$ref: '#/components/responses/Problem'}
  /v1/operations/{till}/{sequence}:
    get:
      tags: [store]
      operationId: getOutcome
      summary: Read the recorded outcome of an identity
      parameters:
        - $ref: '#/components/parameters/Till'
        - $ref: '#/components/parameters/Sequence'
      responses:
        '200':
          description: |
            The body that the write received. It has `code` and `status` if the write was refused. An accepted gift-card
            issue lacks `code`, `amount`, `reference` and `business_date`: repeat the write to get them.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Outcome'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tills/{till}:
    get:
      tags: [store]
      operationId: getTill
      summary: Read a till's highest recorded sequence
      parameters:
        - $ref: '#/components/parameters/Till'
      responses:
        '200':
          description: For a till that lost its counter.
          content:
            application/json:
              schema:
                type: object
                required: [last_sequence]
                properties:
                  till: {type: string}
                  last_sequence: {type: [integer, 'null'], format: int64}
        default: {$ref: '#/components/responses/Problem'}
  /v1/totals:
    get:
      tags: [store]
      operationId: getTotals
      summary: Read this store's totals for a day, for each till, in any mode
      parameters:
        - $ref: '#/components/parameters/BusinessDate'
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
      responses:
        '200': {$ref: '#/components/responses/DayTotals'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/gift-cards/lookup:
    post:
      tags: [store]
      operationId: lookUpGiftCard
      summary: Read a gift card; a POST keeps the code out of URLs
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: Has either `code` or `gift_card_key`.
              properties:
                code: {$ref: '#/components/schemas/GiftCardCode'}
                gift_card_key: {$ref: '#/components/schemas/GiftCardKey'}
      responses:
        '200':
          description: In a cut, a card is spendable only where its slice already is.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/StoreBalance'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/status:
    get:
      tags: [store, hub]
      operationId: getStatus
      summary: Read this node's view of its store or shard
      parameters:
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The node's status.
          content:
            application/json:
              schema:
                type: object
                required: [node, is_leader]
                if: {required: [store]}
                then: {required: [mode, position]}
                else: {required: [hub, shard, shard_count, leader, is_ready, ledger_index]}
                properties:
                  store: {$ref: '#/components/schemas/Store'}
                  node: {type: string}
                  is_leader: {type: boolean}
                  mode: {$ref: '#/components/schemas/Mode'}
                  position: {$ref: '#/components/schemas/Count'}
                  is_sealed: {type: boolean, description: The store records nothing more until it is salvaged.}
                  hub: {type: integer}
                  shard: {type: integer}
                  shard_count: {type: integer}
                  leader: {type: [string, 'null']}
                  is_ready: {type: boolean}
                  ledger_index: {$ref: '#/components/schemas/Count'}
                  scopes: {type: array, items: {type: string}, description: The scopes of the request's token at a hub.}
        default: {$ref: '#/components/responses/Problem'}
  /v1/catalog:
    get:
      tags: [store]
      operationId: readCatalog
      summary: Read this node's items of one shard in index order
      parameters:
        - {name: shard, in: query, schema: {type: integer, minimum: 1, default: 1}}
        - {name: after, in: query, description: The number of items to leave out., schema: {type: integer, minimum: 0}}
      responses:
        '200':
          description: The items.
          content:
            application/json:
              schema:
                type: object
                required: [item_count, checksum, skus]
                properties:
                  item_count: {$ref: '#/components/schemas/Count'}
                  checksum: {type: integer, format: int64, description: Of all the shard's skus.}
                  skus: {type: array, items: {$ref: '#/components/schemas/Sku'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/blocked-items:
    get:
      tags: [store]
      operationId: listBlockedItems
      summary: List the items that the store refuses to sell, from which restored hubs recover their blocks
      responses:
        '200':
          description: The items.
          content:
            application/json:
              schema:
                type: object
                required: [skus]
                properties:
                  skus: {type: array, description: Blocked by the hubs., items: {$ref: '#/components/schemas/Sku'}}
                  local_skus:
                    {type: array, description: Blocked by this store., items: {$ref: '#/components/schemas/Sku'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/slice-digests:
    get:
      tags: [store]
      operationId: listSliceDigests
      summary: Read this node's fingerprint of the store's slices, which an audit compares with the hubs'
      responses:
        '200':
          description: One digest a shard.
          content:
            application/json:
              schema:
                type: object
                required: [slice_digests]
                properties:
                  slice_digests: {type: array, items: {$ref: '#/components/schemas/SliceDigest'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/unmerged-operations:
    get:
      tags: [store]
      operationId: listUnmergedOperations
      summary: List the operations at this node that the hubs may lack until a salvage
      description: A page may be empty. The list is empty unless the store is an old copy, or this node has forked.
      parameters:
        - $ref: '#/components/parameters/AfterNumber'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/NumberedPage']
                required: [operations]
                properties:
                  operations: {type: array, items: {$ref: '#/components/schemas/RecordedOperation'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/rules:
    get:
      tags: [store]
      operationId: listRules
      summary: List what each operation does while the store is partitioned
      responses:
        '200':
          description: The table that the store enforces.
          content:
            application/json:
              schema:
                type: object
                required: [rules]
                properties:
                  rules:
                    type: array
                    items:
                      type: object
                      required: [operation, rule]
                      properties:
                        operation: {type: string}
                        applies_to: {type: string}
                        rule: {type: string, enum: [allow, bounded, block, queue]}
                        reason: {type: string}
        default: {$ref: '#/components/responses/Problem'}

  /v1/items/{sku}:
    parameters:
      - $ref: '#/components/parameters/Sku'
    get:
      tags: [store, hub]
      operationId: getItem
      summary: Read an item's slice (at a store) or its ledger entry (at a hub)
      parameters:
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The item.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/StoreOrHubItem'}
        default: {$ref: '#/components/responses/Problem'}
    put:
      tags: [hub]
      operationId: putItem
      summary: Create an item, or change the fields given
      description: |
        Only a body with `name` creates an item; otherwise an unknown sku gets 404. A request that failed or was
        abandoned never overwrites a field that a later one has written. A proxy can hide that a request was abandoned,
        so send `If-Match` to unblock an item.
      parameters:
        - name: verbatim
          in: query
          description: Takes exactly this sku, even if it looks altered or another form of its UPC is an item.
          schema: {type: boolean, default: false}
        - $ref: '#/components/parameters/IfMatch'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                name: {type: string, maxLength: 256}
                unit: {$ref: '#/components/schemas/Unit'}
                oversell_limit:
                  # If it were nullable, a generated Python model that is parsed from JSON without it would send null.
                  type: integer
                  format: int64
                  minimum: 0
                  description: In units. 0 is strict escrow. The hubs also accept null, which restores the default.
                reset_oversell_limit:
                  type: boolean
                  description: Restores the default `oversell_limit`, unless that field has a value.
                blocked:
                  type: boolean
                  description: A product recall. Stores stop selling the item, and it is never backordered.
      responses:
        '200': {$ref: '#/components/responses/Item'}
        '201': {$ref: '#/components/responses/Item'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/accounts/{account}:
    get:
      tags: [store, hub]
      operationId: getAccount
      summary: Read an account's slice (at a store) or its ledger entry (at a hub)
      parameters:
        - {name: account, in: path, required: true, schema: {$ref: '#/components/schemas/AccountNumber'}}
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The account.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/StoreOrHubAccount'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/items/{sku}/slices:
    get:
      tags: [hub]
      operationId: listItemSlices
      summary: List each store's slice of an item
      description: Without `limit`, one page holds every store.
      parameters:
        - $ref: '#/components/parameters/Sku'
        - $ref: '#/components/parameters/AfterNumber'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The slices, grants in flight included.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/NumberedPage']
                required: [slices]
                properties:
                  sku: {$ref: '#/components/schemas/Sku'}
                  slices:
                    type: array
                    items:
                      type: object
                      required: [store, held, mode]
                      properties:
                        store: {$ref: '#/components/schemas/Store'}
                        held: {$ref: '#/components/schemas/Count'}
                        mode: {$ref: '#/components/schemas/Mode'}
                        exclusive: {$ref: '#/components/schemas/Count'}
                        stock: {type: [integer, 'null'], format: int64, description: Null unless the store carries it.}
                        has_applied_directives:
                          {type: boolean, description: Also false for a cut-off store that has missed a block.}
        default: {$ref: '#/components/responses/Problem'}
  /v1/items/{sku}/adjustments:
    post:
      tags: [hub]
      operationId: adjustItem
      summary: Add or remove chain-wide stock
      parameters:
        - $ref: '#/components/parameters/Sku'
        - name: Idempotency-Key
          in: header
          required: true
          description: Identifies the adjustment among those of this item, for ever. Another item may use the same key.
          schema: {type: string, minLength: 1, maxLength: 256}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [quantity, reason]
              properties:
                quantity: {type: integer, format: int64, description: Negative to remove units.}
                reason: {type: string, maxLength: 256}
                reverses:
                  type: string
                  maxLength: 256
                  description: >-
                    The `Idempotency-Key` of an earlier adjustment of this item, which this one undoes exactly. `quantity`
                    must be its opposite.
                effective_at:
                  type: string
                  format: date-time
                  description: To repeat an adjustment that a restore without a repository has lost, its value in the feed.
                allocation:
                  type: string
                  enum: [policy, even]
                  description: '`even` splits added units over the connected stores. By default the policy allocates them.'
      responses:
        '201':
          description: The adjustment was applied, now or by an earlier request with this key.
          content:
            application/json:
              schema:
                type: object
                required: [sku, quantity, reason]
                properties:
                  sku: {$ref: '#/components/schemas/Sku'}
                  quantity: {type: integer, format: int64}
                  reason: {type: string}
        '409':
          $ref: '#/components/responses/Problem'
          description: The adjustment would remove more than `on_hand`, or `reverses` or `effective_at` does not fit the item.
        default: {$ref: '#/components/responses/Problem'}
  /v1/stores:
    get:
      tags: [hub]
      operationId: listStores
      summary: List the stores with their modes and progress
      parameters:
        - $ref: '#/components/parameters/AfterNumber'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/NumberedPage']
                required: [stores]
                properties:
                  stores: {type: array, items: {$ref: '#/components/schemas/StoreProgress'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/stores/{store}:
    get:
      tags: [hub]
      operationId: getStore
      summary: Read one store's mode and progress
      parameters:
        - $ref: '#/components/parameters/Store'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The store.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/StoreProgress'}
        default: {$ref: '#/components/responses/Problem'}
    put:
      tags: [hub]
      operationId: openStore
      summary: Open a store, which gets its slices when it first connects
      parameters:
        - $ref: '#/components/parameters/Store'
      responses:
        '200': {$ref: '#/components/responses/StoreProgress'}
        '201': {$ref: '#/components/responses/StoreProgress'}
        '409':
          $ref: '#/components/responses/Problem'
          description: The number belongs to a retired store.
        default: {$ref: '#/components/responses/Problem'}
  /v1/stores/{store}/sales:
    post:
      tags: [hub]
      operationId: relaySale
      summary: Pass a sale or an order to a store
      description: |
        Returns the store's own response, and records nothing at the hub. Needs the scope `orders`. 503 `store_unreachable`
        means that this attempt sent nothing. After 503 `outcome_unknown`, send the same request again.
      parameters:
        - $ref: '#/components/parameters/Store'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/SaleRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/stores/{store}/voids:
    post:
      tags: [hub]
      operationId: relayVoid
      summary: Pass a void to a store
      description: |
        Returns the store's own response, and records nothing at the hub. Needs the scope `orders`. 503 `store_unreachable`
        means that this attempt sent nothing. After 503 `outcome_unknown`, send the same request again.
      parameters:
        - $ref: '#/components/parameters/Store'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/VoidRequest'}
      responses:
        '201': {$ref: '#/components/responses/Receipt'}
        '409': {$ref: '#/components/responses/Refusal'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/stores/{store}/slices:
    get:
      tags: [hub]
      operationId: listStoreSlices
      summary: List the items of which a store holds a slice
      parameters:
        - $ref: '#/components/parameters/Store'
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/Page']
                required: [slices]
                properties:
                  slices:
                    type: array
                    items:
                      type: object
                      required: [sku, held]
                      properties:
                        sku: {type: string}
                        held: {type: integer, format: int64}
        default: {$ref: '#/components/responses/Problem'}
  /v1/stores/{store}/stock:
    get:
      tags: [hub]
      operationId: listStoreStock
      summary: List the stock records of the items that a store carries
      parameters:
        - $ref: '#/components/parameters/Store'
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/Page']
                required: [stock]
                properties:
                  stock: {type: array, items: {$ref: '#/components/schemas/StockRecord'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/availability:
    post:
      tags: [hub]
      operationId: readAvailability
      summary: Read what some stores have of some items
      description: |
        A read, which the read-only token may send. It has at most 10,000 cells: stores times skus. Each cell is from one
        state of the ledger, but the answer is not a snapshot. If a shard with one of the skus is down, it is 503.
      parameters:
        - $ref: '#/components/parameters/Consistency'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              title: AvailabilityRequest
              type: object
              required: [skus]
              properties:
                stores:
                  type: array
                  minItems: 1
                  maxItems: 10000
                  description: By default, every store that is not retiring or retired.
                  items: {$ref: '#/components/schemas/Store'}
                skus: {type: array, minItems: 1, maxItems: 10000, items: {$ref: '#/components/schemas/Sku'}}
      responses:
        '200':
          description: The cells.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Availability'}
        '413':
          $ref: '#/components/responses/Problem'
          description: '`too_many_cells`: split the request.'
        default: {$ref: '#/components/responses/Problem'}
  /v1/refusals:
    get:
      tags: [hub]
      operationId: getRefusals
      summary: Read the last 24 hours' refused sales, and each store's coverage of a cut
      description: Each connected store sends its figures every 10 s, so those of a cut appear after the heal.
      parameters:
        - {name: store, in: query, schema: {$ref: '#/components/schemas/Store'}}
        - name: limit
          in: query
          description: The number of items.
          schema: {type: integer, minimum: 1, maximum: 100, default: 20}
      responses:
        '200':
          description: The most refused items, and every store that has sent figures.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/RefusalReport'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/recounts:
    get:
      tags: [hub]
      operationId: listRecounts
      summary: List the stock records that are known to be wrong
      parameters:
        - {name: store, in: query, schema: {$ref: '#/components/schemas/Store'}}
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/Page']
                required: [recounts]
                properties:
                  recounts: {type: array, items: {$ref: '#/components/schemas/Recount'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/accounts/{account}/operations:
    get:
      tags: [hub]
      operationId: listAccountOperations
      summary: Read an account's statement
      parameters:
        - {name: account, in: path, required: true, schema: {$ref: '#/components/schemas/AccountNumber'}}
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200': {$ref: '#/components/responses/Statement'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/gift-cards/{gift_card_key}/operations:
    get:
      tags: [hub]
      operationId: listGiftCardOperations
      summary: Read a gift card's statement
      parameters:
        - {name: gift_card_key, in: path, required: true, schema: {$ref: '#/components/schemas/GiftCardKey'}}
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200': {$ref: '#/components/responses/Statement'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/stores/{store}/totals:
    get:
      tags: [hub]
      operationId: getStoreTotals
      summary: Read a store's totals for a day, for each till
      parameters:
        - $ref: '#/components/parameters/Store'
        - $ref: '#/components/parameters/BusinessDate'
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200': {$ref: '#/components/responses/DayTotals'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/admin-actions:
    get:
      tags: [store, hub]
      operationId: listAdminActions
      summary: List who made which administrative write, at the hubs or at this store
      description: >-
        Needs the scope `audit`. The hubs record every write but a relayed one, and a store those of the scopes `points`
        and `gift_cards`. Such a write may name a person in the header `On-Behalf-Of`: up to 256 characters of UTF-8,
        as they are or percent-encoded after `UTF-8''`.
      parameters:
        - {name: after, in: query, description: The `cursor` of an earlier page., schema: {type: string}}
        - $ref: '#/components/parameters/Limit'
      responses:
        '200':
          description: One page, which may be shorter than `limit`.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AdminActionPage'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/liabilities:
    get:
      tags: [hub]
      operationId: getLiabilities
      summary: Read the sums of all points, gift-card value and debts
      parameters:
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200': {$ref: '#/components/responses/Liabilities'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/stores/{store}/operations:
    get:
      tags: [hub]
      operationId: listStoreOperations
      summary: List a store's accepted operations in position order
      parameters:
        - $ref: '#/components/parameters/Store'
        - $ref: '#/components/parameters/AfterNumber'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/NumberedPage']
                required: [operations, complete_through]
                properties:
                  operations: {type: array, items: {$ref: '#/components/schemas/RecordedOperation'}}
                  complete_through: {$ref: '#/components/schemas/CompleteThrough'}
                  pruned_through:
                    {type: integer, format: int64, description: Operations up to this position may have been pruned.}
        default: {$ref: '#/components/responses/Problem'}
  /v1/stores/{store}/operations/{till}/{sequence}:
    get:
      tags: [hub]
      operationId: getStoreOperation
      summary: Read one accepted operation
      parameters:
        - $ref: '#/components/parameters/Store'
        - $ref: '#/components/parameters/Till'
        - $ref: '#/components/parameters/Sequence'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The operation.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FoundOperation'}
        '404':
          $ref: '#/components/responses/Problem'
          description: No such operation at or below the problem's `complete_through`.
        default: {$ref: '#/components/responses/Problem'}
  /v1/stores/{store}/operations/{till}/{sequence}/void:
    get:
      tags: [hub]
      operationId: getSaleVoid
      summary: Read the void of an accepted sale, delivery or write-off
      description: It scans the store's history from that operation until the void, or to its end.
      parameters:
        - $ref: '#/components/parameters/Store'
        - $ref: '#/components/parameters/Till'
        - $ref: '#/components/parameters/Sequence'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The void. An operation without one gets 404.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FoundOperation'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/compensations:
    get:
      tags: [hub]
      operationId: listCompensations
      summary: List the compensations, one for each overrun
      parameters:
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/Page']
                required: [compensations]
                properties:
                  compensations: {type: array, items: {$ref: '#/components/schemas/Compensation'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/external-actions:
    get:
      tags: [hub]
      operationId: listExternalActions
      summary: List supplier charges and compensation notices with their states
      parameters:
        - {name: state, in: query, schema: {type: string, enum: [pending, done, failed, in_doubt]}}
        - name: is_resolved
          in: query
          description: Whether an operator has recorded the outcome.
          schema: {type: boolean}
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/Page']
                required: [external_actions]
                properties:
                  external_actions: {type: array, items: {$ref: '#/components/schemas/ExternalAction'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/external-actions/{id}:
    get:
      tags: [hub]
      operationId: getExternalAction
      summary: Read one external action
      parameters:
        - $ref: '#/components/parameters/ActionId'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200': {$ref: '#/components/responses/ExternalAction'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/external-actions/{id}/retry:
    post:
      tags: [hub]
      operationId: retryExternalAction
      summary: Send a failed or in-doubt action again, under the same idempotency key
      description: If the receiver ran an in-doubt action and cannot deduplicate, it runs twice.
      parameters:
        - $ref: '#/components/parameters/IfMatch'
        - $ref: '#/components/parameters/ActionId'
      responses:
        '200': {$ref: '#/components/responses/ExternalAction'}
        '409':
          $ref: '#/components/responses/Problem'
          description: The action is neither failed nor in doubt.
        '428':
          $ref: '#/components/responses/Problem'
          description: >-
            `if_match_required`: the action is in doubt again after a retry, or is resolved. Send its `ETag` as `If-Match`.
        default: {$ref: '#/components/responses/Problem'}
  /v1/external-actions/{id}/resolve:
    post:
      tags: [hub]
      operationId: resolveExternalAction
      summary: Record the real outcome of a failed or in-doubt action, without sending it
      parameters:
        - $ref: '#/components/parameters/IfMatch'
        - $ref: '#/components/parameters/ActionId'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [state]
              properties:
                state: {type: string, enum: [done, failed]}
                note: {type: string, minLength: 1, maxLength: 256}
      responses:
        '200': {$ref: '#/components/responses/ExternalAction'}
        '409':
          $ref: '#/components/responses/Problem'
          description: The action is neither failed nor in doubt.
        default: {$ref: '#/components/responses/Problem'}
  /v1/feed:
    get:
      tags: [hub]
      operationId: readFeed
      summary: Follow the stores' operations, imports, adjustments and compensations
      description: |
        Save `cursor`, and pass it as `after` later, to any hub, to get exactly the entries added since. A cursor
        of more than 2,000 stores, or of an export, may be too long for a URL: use `POST`. `after=latest` skips all that the
        ledger has merged. `Accept-Encoding` may select `gzip` or `zstd`.
      parameters:
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/FeedSources'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200': {$ref: '#/components/responses/FeedPage'}
        '409':
          $ref: '#/components/responses/Problem'
          description: '`ledger_restored`: the hubs were restored without a repository. Reload, and continue from `cursor`.'
        default: {$ref: '#/components/responses/Problem'}
    post:
      tags: [hub]
      operationId: readFeedWithBody
      summary: Read the feed like `GET`, with the cursor in the body
      parameters:
        - $ref: '#/components/parameters/FeedSources'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                after: {type: string, description: The `cursor` of the previous page.}
      responses:
        '200': {$ref: '#/components/responses/FeedPage'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/export:
    get:
      tags: [hub]
      operationId: readExport
      summary: Read a consistent copy of all balances, and the cursor of the feed that follows it
      description: |
        A request without `after` starts an export. Any hub serves its further pages. `Accept-Encoding` may select `gzip` or
        `zstd`.
      parameters:
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
      responses:
        '200':
          description: One page. It may be short or empty although `next` is not null.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/Page']
                required: [balances, cursor]
                properties:
                  balances: {type: array, items: {$ref: '#/components/schemas/ExportedBalance'}}
                  cursor: {type: [string, 'null'], description: 'On the last page, the `after` of `/v1/feed`.'}
        '410':
          $ref: '#/components/responses/Problem'
          description: '`export_expired`: the export was idle for 60 s, or a node of its hub restarted. Start again.'
        default: {$ref: '#/components/responses/Problem'}
  /v1/items:
    get:
      tags: [hub]
      operationId: listItems
      summary: List all items
      parameters:
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/Page']
                required: [items]
                properties:
                  items: {type: array, items: {$ref: '#/components/schemas/Item'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/item-search:
    get:
      tags: [hub]
      operationId: searchItems
      summary: Search the items by name
      parameters:
        - name: name
          in: query
          required: true
          description: Only the items whose names contain each of these words, in any order and any case.
          schema: {type: string, minLength: 1, maxLength: 256, examples: [milk]}
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/Page']
                required: [items]
                properties:
                  items: {type: array, items: {$ref: '#/components/schemas/Item'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/overcommitted-items:
    get:
      tags: [hub]
      operationId: listOvercommittedItems
      summary: List the items whose slices exceed their stock
      parameters:
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/Page']
                required: [items]
                properties:
                  items: {type: array, items: {$ref: '#/components/schemas/Item'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/balances:
    get:
      tags: [hub]
      operationId: listBalances
      summary: List all accounts and gift cards
      parameters:
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/Page']
                required: [balances]
                properties:
                  balances: {type: array, items: {$ref: '#/components/schemas/Balance'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/stores/{store}/retire:
    post:
      tags: [hub]
      operationId: retireStore
      summary: Close a store for good, and return its slices to the pool
      parameters:
        - $ref: '#/components/parameters/Store'
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                force:
                  {
                    type: boolean,
                    description: Do not wait for the store. Its unreported sales are merged only if it reconnects.,
                  }
      responses:
        '200': {$ref: '#/components/responses/StoreProgress'}
        '202':
          $ref: '#/components/responses/StoreProgress'
          description: The store has not yet released its slices. Repeat the request.
        default: {$ref: '#/components/responses/Problem'}
  /v1/links:
    get:
      tags: [hub]
      operationId: listLinks
      summary: List when the shard leaders last heard from each store
      description: Without `limit`, one page holds every store.
      parameters:
        - $ref: '#/components/parameters/AfterNumber'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: Every store.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/NumberedPage']
                required: [links]
                properties:
                  links: {type: array, items: {$ref: '#/components/schemas/Link'}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/imports/products:
    post:
      tags: [hub]
      operationId: importProducts
      summary: Load a batch of products
      description: Rows that exist are skipped, so a request is safe to repeat. An invalid row changes nothing.
      parameters:
        - name: update
          in: query
          description: Existing items take the name of their row, unless it is empty.
          schema: {type: boolean, default: false}
        - $ref: '#/components/parameters/ImportKey'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [rows]
              properties:
                rows: {type: array, maxItems: 20000, items: {$ref: '#/components/schemas/ProductRow'}}
      responses:
        '200': {$ref: '#/components/responses/ImportCounts'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/imports/stock:
    post:
      tags: [hub]
      operationId: importStock
      summary: Load a batch of opening counts
      description: >-
        A store and item that was counted or imported before is skipped, so a request is safe to repeat. So is a store
        that is retired, being rebuilt or not upgraded, but a row of 0 clears a retired store's record.
        An invalid row, such as one with an unknown store or sku, changes nothing.
      parameters:
        - name: exported
          in: query
          description: The rows are exported records. One that still equals its record excludes the store's open orders.
          schema: {type: boolean, default: false}
        - $ref: '#/components/parameters/ImportKey'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [rows]
              properties:
                rows: {type: array, maxItems: 20000, items: {$ref: '#/components/schemas/StockRow'}}
      responses:
        '200': {$ref: '#/components/responses/ImportCounts'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/imports/accounts:
    post:
      tags: [hub]
      operationId: importAccounts
      summary: Load a batch of loyalty accounts
      description: >-
        Rows that exist are skipped, so a request is safe to repeat. An invalid row, such as one whose `home_store` is
        not a store of the chain, changes nothing.
      parameters:
        - $ref: '#/components/parameters/ImportKey'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [rows]
              properties:
                rows: {type: array, maxItems: 20000, items: {$ref: '#/components/schemas/AccountRow'}}
      responses:
        '200': {$ref: '#/components/responses/ImportCounts'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/imports/gift-cards:
    post:
      tags: [hub]
      operationId: importGiftCards
      summary: Load a batch of gift cards that are in circulation
      description: >-
        Rows that exist are skipped, so a request is safe to repeat. An invalid row changes nothing. No hub sees a
        code, so use `escrow import gift-cards`, which computes the hashes.
      parameters:
        - $ref: '#/components/parameters/ImportKey'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [rows]
              properties:
                rows: {type: array, maxItems: 20000, items: {$ref: '#/components/schemas/GiftCardRow'}}
      responses:
        '200': {$ref: '#/components/responses/ImportCounts'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/imports/demand:
    post:
      tags: [hub]
      operationId: importDemand
      summary: Set the expected demand of stores, for a cold start
      description: Rows that name an unknown item or store are skipped.
      parameters:
        - $ref: '#/components/parameters/ImportKey'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [rows]
              properties:
                rows: {type: array, maxItems: 20000, items: {$ref: '#/components/schemas/DemandRow'}}
      responses:
        '200': {$ref: '#/components/responses/ImportCounts'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/propagation:
    get:
      tags: [hub]
      operationId: awaitPropagation
      summary: Wait until connected stores hold every slice and allowance issued before this request
      parameters:
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 0, maximum: 20000, default: 10000}}
      responses:
        '200':
          description: The count is 0, or the timeout has passed.
          content:
            application/json:
              schema:
                type: object
                required: [lagging_store_count]
                properties:
                  lagging_store_count: {$ref: '#/components/schemas/Count'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/settings:
    get:
      tags: [hub]
      operationId: getSettings
      summary: Read the ledger's settings
      parameters:
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200': {$ref: '#/components/responses/Settings'}
        default: {$ref: '#/components/responses/Problem'}
    put:
      tags: [hub]
      operationId: updateSettings
      summary: Change the settings given
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Settings'}
      responses:
        '200': {$ref: '#/components/responses/Settings'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/backup:
    get:
      tags: [hub]
      operationId: getBackupStatus
      summary: Read how far each shard is backed up, and what a restore still waits for
      parameters:
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200': {$ref: '#/components/responses/BackupStatus'}
        default: {$ref: '#/components/responses/Problem'}
    put:
      tags: [hub]
      operationId: enableBackup
      summary: Back up continuously to a repository that every hub node can reach
      description: Safe to repeat.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url]
              properties:
                url:
                  {type: string, examples: ['file:/mnt/backup', 's3://bucket/escrow?endpoint=https://s3.example.com']}
                credential_file: {type: string, description: 'For S3: the path of the access key on each hub host.'}
                chain_id:
                  type: string
                  description: |
                    Labels the repository, so that no other chain can restore from it. Required if the hubs' `node.json`
                    has no `backup`.
      responses:
        '200': {$ref: '#/components/responses/BackupStatus'}
        '409':
          $ref: '#/components/responses/Problem'
          description: |
            The configuration is unchanged. `backup_unusable`: `detail` names the failed check. `backup_check_running`: the
            check continues, so repeat the request at the same node.
        default: {$ref: '#/components/responses/Problem'}
    delete:
      tags: [hub]
      operationId: disableBackup
      summary: Stop the backup, and release everything that waits for it
      description: The repository then lacks later writes, so a restore from it is lossy.
      responses:
        '200': {$ref: '#/components/responses/BackupStatus'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/backup/finish-restore:
    post:
      tags: [hub]
      operationId: finishRestore
      summary: Declare that the writes which a lossy restore has lost are repeated, so that overruns are compensated
      responses:
        '200': {$ref: '#/components/responses/BackupStatus'}
        '409':
          $ref: '#/components/responses/Problem'
          description: A store has yet to reset its session.
        default: {$ref: '#/components/responses/Problem'}
  /v1/summary:
    get:
      tags: [hub]
      operationId: getSummary
      summary: Read the ledger's counters, in total and by shard
      parameters:
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The counters.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/Counters']
                required: [shards]
                properties:
                  shards: {type: array, items: {$ref: '#/components/schemas/Counters'}}
        default: {$ref: '#/components/responses/Problem'}
  /:
    get:
      tags: [hub]
      operationId: getConsole
      summary: Open the operations console
      security: []
      responses:
        '200': {description: An HTML page that asks for a token.}
  /console/{file}:
    get:
      tags: [hub]
      operationId: getConsoleFile
      summary: Read a script, style sheet or icon of the console
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: The file.}
        default: {$ref: '#/components/responses/Problem'}
  /v1/audits/{id}:
    put:
      tags: [hub]
      operationId: putAudit
      summary: Start an audit of every hub, or wait up to 10 s for the one with this id
      description: Needs the scope `admin`. An id is known only to the node that started it, and for a minute after it ends.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - name: delay_ms
          in: query
          description: The time between freezing the ledger and summing the history.
          schema: {type: integer, minimum: 0, maximum: 60000, default: 0}
        - name: book_gaps
          in: query
          description: 1 attributes the differences to the operations that a rebuilt store lost, if there is such a gap.
          schema: {type: integer, enum: [0, 1], default: 0}
      responses:
        '200':
          description: The audit is over.
          content:
            application/json:
              schema:
                type: object
                required: [is_running, hubs]
                properties:
                  is_running: {type: boolean, const: false}
                  hubs:
                    type: array
                    items:
                      type: object
                      required: [hub, error, operation_count, difference_count, differences, slices]
                      properties:
                        hub: {type: integer}
                        error: {type: [string, 'null'], description: Why the hub could not be audited.}
                        operation_count: {type: integer, format: int64}
                        item_count: {type: integer}
                        account_count: {type: integer}
                        gift_card_count: {type: integer}
                        pending_gift_card_count: {type: integer, description: Cards whose issue is not archived yet.}
                        difference_count: {type: integer}
                        differences:
                          type: array
                          description: At most 50 a shard.
                          items:
                            type: object
                            properties:
                              kind: {type: string, enum: [item, account, gift_card]}
                              name: {type: string}
                              field: {type: string, examples: [balance, sold, unlocated, blocked]}
                              ledger_value: {type: [integer, 'null'], format: int64}
                              history_value: {type: integer, format: int64}
                        unbooked_stores: {type: array, items: {type: integer}}
                        unreported_stores:
                          type: array
                          description: The stores that were retired by force, and whose last operations may be missing.
                          items: {type: integer}
                        salvaged_stores:
                          type: array
                          description: The stores whose salvage has left a gap, an unconfirmed operation or an uncertain item.
                          items: {type: integer}
                        forked_stores:
                          type: array
                          description: The stores whose history differs between the hubs. Each counts in `difference_count`.
                          items: {type: integer}
                        slices: {type: array, items: {$ref: '#/components/schemas/SliceDigest'}}
        '202': {description: The audit is still running. Repeat the request at the same node.}
        default: {$ref: '#/components/responses/Problem'}
  /v1/checkpoints/{id}:
    put:
      tags: [hub]
      operationId: putCheckpoint
      summary: Audit every hub, and then replace older history with its sums; or wait up to 10 s for that job
      description: Needs the scope `admin`. History responses then carry `pruned_through`, up to which operations may be missing.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: retention_days, in: query, required: true, schema: {type: integer, minimum: 7, maximum: 36500}}
        - name: deletion_delay_days
          in: query
          description: The minimum age of a checkpoint whose files are deleted. The default is 7 with several shards and no repository, and otherwise 0.
          schema: {type: integer, minimum: 0, maximum: 7}
      responses:
        '200':
          description: The checkpoint is saved. Every hub deletes the files of the checkpoints that are backed up and old enough.
          content:
            application/json:
              schema:
                type: object
                required: [is_running, pruned_operation_count]
                properties:
                  is_running: {type: boolean, const: false}
                  pruned_operation_count: {type: integer, format: int64}
        '202': {description: The job is still running. Repeat the request at the same node.}
        default: {$ref: '#/components/responses/Problem'}
  /v1/discrepancies:
    get:
      tags: [hub]
      operationId: listDiscrepancies
      summary: List what the ledger accepted or lacks, and an operator should check
      parameters:
        - $ref: '#/components/parameters/After'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: '#/components/schemas/Page']
                required: [discrepancies]
                properties:
                  discrepancies:
                    type: array
                    items:
                      type: object
                      required: [kind]
                      properties:
                        kind:
                          type: string
                          enum:
                            - unmerged_operations
                            - history_gap
                            - unconfirmed_operation
                            - excess_return
                            - parked_points
                            - blocked_item_sold
                            - duplicate_signup
                            - duplicate_gift_card
                            - transfer_mismatch
                            - transfer_not_sent
                            - transfer_overdue
                            - unexplained_stock
                        unlocated: {type: integer, format: int64, description: 'unexplained_stock: as in the item.'}
                        reserved_for_backorders: {type: integer, format: int64, description: Of unexplained_stock.}
                        counted_handovers: {type: integer, format: int64, description: Of unexplained_stock.}
                        from_store: {type: integer, description: Of a transfer.}
                        to_store: {type: integer, description: Of a transfer.}
                        reference: {type: string, description: Of a transfer.}
                        items:
                          type: array
                          description: Of a transfer. The items that differ, net of voids and corrections.
                          items:
                            title: TransferLine
                            type: object
                            required: [sku, sent, received]
                            properties:
                              sku: {$ref: '#/components/schemas/Sku'}
                              sent: {type: integer, format: int64}
                              received: {type: integer, format: int64}
                        operations:
                          type: array
                          description: Of a transfer. Each store's last 20 operations, the sender's first.
                          items: {$ref: '#/components/schemas/OperationReference'}
                        retained_since:
                          type: string
                          format: date-time
                          description: Of a transfer, after a prune. Operations up to this time count, but may not be listed.
                        issue:
                          $ref: '#/components/schemas/GiftCardPair'
                          description: Of duplicate_gift_card.
                        account: {type: string, description: Of parked_points and duplicate_signup.}
                        sku: {type: string, description: Of blocked_item_sold and unexplained_stock.}
                        quantity:
                          {
                            type: integer,
                            format: int64,
                            description: 'blocked_item_sold: the units sold, net of voids.',
                          }
                        stores:
                          type: array
                          items: {type: integer}
                          description: >-
                            The stores that accepted a duplicate, before and after the restore. It has only one store
                            if the account was imported.
                        points:
                          {type: integer, format: int64, description: 'The parked points, or those reversed in excess.'}
                        original:
                          $ref: '#/components/schemas/OperationReference'
                          description: 'excess_return: the sale.'
                        is_original_found: {type: boolean}
                        restored_points:
                          {type: integer, format: int64, description: 'excess_return: points refunded in excess.'}
                        gift_card_amount:
                          {type: integer, format: int64, description: 'excess_return: money refunded in excess.'}
                        lines:
                          type: array
                          description: 'excess_return: each sku and its excess quantity.'
                          items:
                            title: ExcessLine
                            type: object
                            required: [sku, quantity]
                            properties:
                              sku: {$ref: '#/components/schemas/Sku'}
                              quantity: {$ref: '#/components/schemas/Count'}
                        reversals:
                          type: array
                          description: 'excess_return: its void and returns, by store and then by position.'
                          items: {$ref: '#/components/schemas/OperationReference'}
                        store: {type: integer, description: The store whose operations are concerned.}
                        after_position:
                          {type: integer, format: int64, description: The range of operations follows this position.}
                        last_position: {type: integer, format: int64, description: The end of that range.}
                        archived_position:
                          {type: integer, format: int64, description: The end of the history before the gap.}
                        merged_position:
                          {type: integer, format: int64, description: Balances include the lost operations up to here.}
                        restart_position:
                          {type: integer, format: int64, description: The history continues after this position.}
                        is_booked: {type: boolean}
                        till: {type: string, description: 'unconfirmed_operation: the request.'}
                        sequence: {type: integer, format: int64}
                        reason:
                          type: string
                          enum: [no_outcome, pruned_history, sealed_gap, unreadable_file, discarded_archive]
                        source: {type: string, description: 'unconfirmed_operation: the log that has it.'}
                        recorded_at: {type: string, format: date-time}
        default: {$ref: '#/components/responses/Problem'}

  /healthz:
    get:
      tags: [node]
      operationId: getHealth
      summary: Check that the process responds
      security: []
      responses:
        '200': {description: The process is running.}
  /readyz:
    get:
      tags: [node]
      operationId: getReadiness
      summary: Check that the node has caught up, may vote and is part of a quorum
      security: []
      responses:
        '200': {description: The node is ready.}
        '503': {description: 'The node is catching up, has no quorum or makes no progress.'}
  /metrics:
    get:
      tags: [node]
      operationId: getMetrics
      summary: Read the metrics, with any token that the node accepts
      responses:
        '200':
          description: The Prometheus text format.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: '#/components/responses/Problem'}
  /v1/certificate:
    put:
      tags: [node]
      operationId: extendCertificate
      summary: Give the node a later certificate for its present key, with the admin or till token
      description: Used by `escrow credentials extend-certificates`. Any other certificate gets 400.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [certificate]
              properties:
                certificate: {type: string, description: The DER encoding in Base64.}
      responses:
        '200': {description: 'The certificate is saved, and in use within a few seconds.'}
        default: {$ref: '#/components/responses/Problem'}
  /openapi.yaml:
    get:
      tags: [node]
      operationId: getOpenApi
      summary: Read this document
      security: []
      responses:
        '200': {description: This document.}

components:
  securitySchemes:
    bearerToken:
      type: http
      scheme: bearer
      description: >-
        A store's till token at that store. The admin token at a hub, or the read-only token for reads. Or a named token
        with the endpoint's scope, which 403 names in `missing_scope`. The till token lacks the scopes `points` (point
        adjustments, account blocks) and `gift_cards` (loads, transfers, blocks), `lost_cards` (a transfer by
        `gift_card_key`), `charges` (supplier charges, with `strict_tills`) and `repair`. A token credits at most its
        `max_points` in one operation, 1,000,000 by default; more `earn_points`, `restore_points` or `points` get 400.

  parameters:
    Sku: {name: sku, in: path, required: true, schema: {$ref: '#/components/schemas/Sku'}}
    Store: {name: store, in: path, required: true, schema: {$ref: '#/components/schemas/Store'}}
    Till: {name: till, in: path, required: true, schema: {type: string, minLength: 1, maxLength: 64}}
    Sequence: {name: sequence, in: path, required: true, schema: {$ref: '#/components/schemas/Count'}}
    ActionId: {name: id, in: path, required: true, schema: {$ref: '#/components/schemas/Count'}}
    FeedSources:
      name: sources
      in: query
      description: '`all`, `hub`, a store or a range of stores. By default, those of the cursor, or all. It also narrows a cursor of all.'
      schema: {type: string, examples: [hub, '7', 1-200]}
    ImportKey:
      name: Idempotency-Key
      in: header
      description: A repetition with the same key and body gets the first attempt's counts, instead of skipped rows.
      schema: {type: string, minLength: 1, maxLength: 256}
    IfMatch:
      name: If-Match
      in: header
      description: The `ETag` of an earlier response. If it is outdated, the answer is 412 `version_mismatch`.
      schema: {type: string, examples: ['"3"']}
    After:
      name: after
      in: query
      description: The `next` of the previous page.
      schema: {type: string}
    BusinessDate:
      name: business_date
      in: query
      required: true
      description: The `business_date` of the operations. Those without one count on the UTC date of `recorded_at`.
      schema: {type: string, examples: ['2027-01-31']}
    AfterNumber:
      name: after
      in: query
      description: The `next` of the previous page.
      schema: {type: integer, format: int64, minimum: 0}
    Limit:
      name: limit
      in: query
      description: The most elements of the page. The maximum is 10,000, and at least 1,000 for every list.
      schema: {type: integer, minimum: 1}
    Consistency:
      name: consistency
      in: query
      description: '`stale` lets a hub answer when it cannot confirm that it is up to date.'
      schema: {type: string, examples: [stale]}

  headers:
    ETag:
      description: For `If-Match`. An item's changes with each `PUT`, and not with its stock.
      schema: {type: string}
    IdempotentReplayed:
      description: '`true` if this is the recorded outcome of an earlier request.'
      schema: {type: boolean}
    ForwardedTo:
      description: The number of the store's leading node, if the request went to another. That node answers sooner.
      schema: {type: integer}
    BorrowWaitMs:
      description: How long the request waited for a borrow. Absent if it did not wait.
      schema: {type: integer}

  responses:
    BackupStatus:
      description: The state of the backup.
      content:
        application/json:
          schema:
            title: BackupStatus
            type: object
            required: [is_enabled, url, shards]
            properties:
              is_enabled: {type: boolean, description: At every shard.}
              url: {type: [string, 'null']}
              shards: {type: array, items: {$ref: '#/components/schemas/ShardBackup'}}
    Receipt:
      description: Applied, and durable on two of the store's three nodes.
      headers:
        Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}
        Borrow-Wait-Ms: {$ref: '#/components/headers/BorrowWaitMs'}
        Forwarded-To: {$ref: '#/components/headers/ForwardedTo'}
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Receipt'}
    Refusal:
      description: Final. Not applied under this identity, unless a salvage merges a branch of the log that accepted it.
      headers:
        Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}
        Borrow-Wait-Ms: {$ref: '#/components/headers/BorrowWaitMs'}
        Forwarded-To: {$ref: '#/components/headers/ForwardedTo'}
      content:
        application/problem+json:
          schema: {$ref: '#/components/schemas/Refusal'}
    PendingDeliveries:
      description: All pending lines, oldest first.
      content:
        application/json:
          schema:
            type: object
            required: [pending_lines]
            properties:
              pending_lines:
                type: array
                maxItems: 10000
                items:
                  type: object
                  required: [till, sequence, sku, quantity]
                  properties:
                    till: {type: string}
                    sequence: {$ref: '#/components/schemas/Count'}
                    sku: {$ref: '#/components/schemas/Sku'}
                    quantity: {$ref: '#/components/schemas/Quantity'}
    Item:
      description: The item's ledger entry.
      headers:
        ETag: {$ref: '#/components/headers/ETag'}
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Item'}
    StoreProgress:
      description: The store.
      content:
        application/json:
          schema: {$ref: '#/components/schemas/StoreProgress'}
    ExternalAction:
      description: The action.
      headers:
        ETag: {$ref: '#/components/headers/ETag'}
      content:
        application/json:
          schema: {$ref: '#/components/schemas/ExternalAction'}
    Settings:
      description: The settings.
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Settings'}
    Statement:
      description: One page, oldest first.
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Statement'}
    DayTotals:
      description: The store's total, and one page of its tills.
      content:
        application/json:
          schema: {$ref: '#/components/schemas/DayTotals'}
    Liabilities:
      description: The sums. Each shard's part is from one state of that shard.
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Liabilities'}
    FeedPage:
      description: One page. It may be short or empty although `next` is not null.
      content:
        application/json:
          schema:
            allOf: [$ref: '#/components/schemas/Page']
            required: [entries, cursor]
            properties:
              entries: {type: array, items: {$ref: '#/components/schemas/FeedEntry'}}
              lagging_stores:
                type: [array, 'null']
                description: On the last page, the stores with merged operations that the feed has yet to deliver.
                items: {$ref: '#/components/schemas/Store'}
    ImportCounts:
      description: The batch is committed.
      content:
        application/json:
          schema:
            type: object
            required: [applied_count, skipped_count]
            properties:
              applied_count: {$ref: '#/components/schemas/Count'}
              skipped_count: {$ref: '#/components/schemas/Count'}
              updated_count: {type: integer, description: Existing products that were renamed.}
              differing_count: {type: integer, description: Skipped or renamed products that differ from their row.}
              skipped_stores:
                type: array
                description: Stores that are retired, being rebuilt or not upgraded. Their rows of stock are in no count.
                items: {$ref: '#/components/schemas/Store'}
    Problem:
      description: |
        - 400, 401, 403, 404, 413: malformed, unauthenticated, not permitted, not found, too large. Nothing changed.
        - 410 `identity_expired`: the outcome has expired. The operation is not applied again; the hub has its record.
        - 422 `idempotency_conflict`: the identity was already used with a different body.
        - 422 `upgrade_incomplete`: the request needs every hub node and all three of the store's nodes upgraded. Nothing
          is recorded.
        - 429, 5xx (`overloaded`, `no_quorum`, `outcome_unknown`, `store_superseded`): the outcome is unknown. Send the
          same request again, to any node.
        - 503 `backup_unavailable`: the hubs cannot back up the write, or the feed's next entries. Send the same request again.
        - 503 `superseded`: a shard runs from old disks, and must be restored.
      content:
        application/problem+json:
          schema: {$ref: '#/components/schemas/Problem'}

  schemas:
    Store: {type: integer, minimum: 1, maximum: 65535}
    Count: {type: integer, format: int64, minimum: 0}
    Quantity:
      type: integer
      format: int64
      minimum: 1
      maximum: 1000000000000
      description: Units, grams or minor units of money.
    Points: {type: integer, format: int64, minimum: 0, maximum: 1000000000000}
    Sku:
      type: string
      minLength: 1
      maxLength: 64
      description: >-
        The 8, 12, 13 and 14 digit spellings of one GTIN are one item, returned as it was imported. So are a UPC-A, its
        UPC-E, and its 11 digits without the leading zero.
    AccountNumber: {type: string, pattern: '^[0-9]{1,19}$'}
    GiftCardCode: {type: string, minLength: 1, maxLength: 64}
    Till:
      type: string
      minLength: 1
      maxLength: 64
      description: 'A store also accepts the integer `7` for `"7"`.'
    Mode: {type: string, enum: [connected, partitioned, recovery]}
    Unit: {type: string, enum: [each, gram]}
    SliceDigest:
      type: object
      description: A fingerprint of one store's slices of one shard's keys, at one position and directive.
      required: [store, shard, position, applied_directive, digest]
      properties:
        store: {type: integer}
        shard: {type: integer}
        position: {type: integer, format: int64}
        applied_directive: {type: integer, format: int64}
        digest: {type: integer, format: int64}
    CompleteThrough:
      type: integer
      format: int64
      minimum: 0
      description: The store's position up to which this response is complete.
    Lines:
      type: array
      maxItems: 1000
      description: A sku may repeat. May be empty only if the operation moves points or a gift card's balance.
      items:
        title: Line
        type: object
        additionalProperties: false
        required: [sku, quantity]
        properties:
          sku: {$ref: '#/components/schemas/Sku'}
          quantity: {$ref: '#/components/schemas/Quantity'}
          unit_price: {type: integer, format: int64, minimum: 0, maximum: 1000000000000}
    StockLines:
      type: array
      maxItems: 1000
      items:
        title: StockLine
        type: object
        additionalProperties: false
        required: [sku, quantity]
        properties:
          sku: {$ref: '#/components/schemas/Sku'}
          quantity: {type: integer, format: int64, minimum: 0, maximum: 1000000000000}
          unit_price: {type: integer, format: int64, minimum: 0, maximum: 1000000000000}
    GiftCardKey:
      type: string
      pattern: '^gc_[c-f][0-9a-f]{15}$'
      description: Names a card in history, the feed, balances and statements. It does not reveal the code.
    RecordedGiftCardAmount:
      type: object
      required: [code, amount]
      properties:
        code: {$ref: '#/components/schemas/GiftCardCode', description: Masked but for the end of a generated code.}
        gift_card_key: {$ref: '#/components/schemas/GiftCardKey'}
        amount: {$ref: '#/components/schemas/Quantity'}
    GiftCardAmount:
      type: object
      additionalProperties: false
      required: [code, amount]
      properties:
        code: {$ref: '#/components/schemas/GiftCardCode'}
        amount: {$ref: '#/components/schemas/Quantity'}
    GiftCardAmounts:
      type: array
      maxItems: 10
      description: Distinct cards, in place of `gift_card`.
      items: {$ref: '#/components/schemas/GiftCardAmount'}
    ShortageCause:
      type: string
      enum: [exhausted, partitioned, borrow_timeout, held_elsewhere, not_in_store]
      description: |
        The chain lacks the quantity; the store is cut off; the hub did not answer in time; an unreachable store holds
        it; or a `local_only` sale exceeds the store's record. Absent from a refusal that a store recorded in format version 1.
    Identity:
      type: object
      required: [till, sequence]
      properties:
        till: {$ref: '#/components/schemas/Till'}
        sequence: {$ref: '#/components/schemas/Count'}
    GiftCardPair:
      type: object
      description: Two valid cards of one till's request.
      required: [till, sequence, amount, code_suffixes]
      properties:
        till: {$ref: '#/components/schemas/Till'}
        sequence: {$ref: '#/components/schemas/Count'}
        amount: {type: integer, format: int64, description: The issued amount of each card.}
        code_suffixes: {type: array, items: {type: string}, description: The last four characters of each code.}
    OperationReference:
      allOf: [$ref: '#/components/schemas/Identity']
      required: [store]
      properties:
        store: {$ref: '#/components/schemas/Store'}
        type: {type: string, description: Of a reversal., examples: [void, return]}
    Write:
      allOf: [$ref: '#/components/schemas/Identity']
      properties:
        reference: {type: string, maxLength: 256, description: Stored and returned.}
        business_date:
          type: string
          maxLength: 256
          description: A day of the calendar, in ISO 8601 or a national spelling. Stored and returned as sent.
          examples: ['2027-01-31']

    SaleRequest:
      allOf: [$ref: '#/components/schemas/Write']
      unevaluatedProperties: false
      required: [lines]
      properties:
        lines: {$ref: '#/components/schemas/Lines'}
        account: {$ref: '#/components/schemas/AccountNumber'}
        earn_points: {$ref: '#/components/schemas/Points'}
        redeem_points: {$ref: '#/components/schemas/Points'}
        gift_card: {$ref: '#/components/schemas/GiftCardAmount'}
        gift_cards: {$ref: '#/components/schemas/GiftCardAmounts'}
        goods_in_hand:
          type: boolean
          default: false
          description: Books the units that the store cannot obtain as found stock, within `found_limit`.
        local_only:
          type: boolean
          description: Each line must fit this store's stock record, or is short with the cause `not_in_store`.
        order:
          type: boolean
          description: |
            The goods stay in the store until the sale is replaced or voided. Implies `local_only`, and excludes points,
            gift cards and `goods_in_hand`.
        replaces: {$ref: '#/components/schemas/ReplacedOrder'}
    ReplacedOrder:
      type: object
      description: |
        The open order that a sale edits or picks up, or the mistyped delivery or write-off that another one corrects. The store
        voids it and accepts the request, or does neither. A delivery or a write-off may also name one that is voided already.
      additionalProperties: false
      required: [till, sequence]
      properties:
        till: {$ref: '#/components/schemas/Till'}
        sequence: {$ref: '#/components/schemas/Count'}
    VoidRequest:
      allOf: [$ref: '#/components/schemas/Write']
      unevaluatedProperties: false
      required: [original]
      properties:
        original: {allOf: [$ref: '#/components/schemas/Identity'], unevaluatedProperties: false}
    ReturnRequest:
      allOf: [$ref: '#/components/schemas/Write']
      description: '`restore_points` and `gift_card` refund what `original` paid in those ways, and require it.'
      unevaluatedProperties: false
      required: [lines]
      properties:
        lines: {$ref: '#/components/schemas/Lines'}
        account: {$ref: '#/components/schemas/AccountNumber'}
        reverse_points: {$ref: '#/components/schemas/Points'}
        restore_points: {$ref: '#/components/schemas/Points'}
        gift_card: {$ref: '#/components/schemas/GiftCardAmount'}
        gift_cards: {$ref: '#/components/schemas/GiftCardAmounts'}
        restock: {type: boolean, default: true}
        original:
          allOf: [$ref: '#/components/schemas/Identity']
          unevaluatedProperties: false
          required: [store]
          properties:
            store: {$ref: '#/components/schemas/Store'}
    DeliveryRequest:
      allOf: [$ref: '#/components/schemas/Write']
      unevaluatedProperties: false
      required: [lines]
      properties:
        lines: {$ref: '#/components/schemas/Lines'}
        reason:
          type: string
          enum: [delivery, found, transfer]
          default: delivery
          description: '`found` is for goods on the shelf that the ledger lacks, and is refused while partitioned.'
        from_store: {$ref: '#/components/schemas/OtherStore'}
        replaces: {$ref: '#/components/schemas/ReplacedOrder'}
        infer_rebooking: {$ref: '#/components/schemas/InferRebooking'}
    InferRebooking:
      type: boolean
      description: |
        False states that the operation is new. Otherwise, and without `replaces`, the store infers from the items' counts whether
        it replaces one that was voided within the last hour, and refuses it with `ambiguous_rebooking` if they do not show that.
    OtherStore:
      type: integer
      minimum: 1
      maximum: 65535
      description: The other store of a transfer. It needs the reason `transfer`, and a `reference` that both stores use.
    WriteOffRequest:
      allOf: [$ref: '#/components/schemas/Write']
      unevaluatedProperties: false
      required: [lines]
      properties:
        lines: {$ref: '#/components/schemas/Lines'}
        reason:
          type: string
          enum: [write_off, transfer, expired, damaged, stolen, recalled, donated, internal_use]
          default: write_off
          description: The history and the feed show any reason but the default.
        to_store: {$ref: '#/components/schemas/OtherStore'}
        replaces: {$ref: '#/components/schemas/ReplacedOrder'}
        infer_rebooking: {$ref: '#/components/schemas/InferRebooking'}
    ItemBlockRequest:
      allOf: [$ref: '#/components/schemas/Write']
      unevaluatedProperties: false
      required: [skus, blocked]
      properties:
        skus: {type: array, minItems: 1, maxItems: 1000, items: {$ref: '#/components/schemas/Sku'}}
        blocked: {type: boolean, description: False removes the store's own block. The hubs' block stays.}
    CountRequest:
      allOf: [$ref: '#/components/schemas/Write']
      description: Each `quantity` is what lies in the store, and may be 0. An item may appear only once.
      unevaluatedProperties: false
      required: [lines]
      properties:
        lines: {$ref: '#/components/schemas/StockLines'}
        corrects: {$ref: '#/components/schemas/CorrectedCount'}
        infer_corrections:
          # A generated client cannot tell null from an absent `corrects`, but it sends this default.
          type: boolean
          default: false
          description: |
            Unless `corrects` names a count: whether a line corrects its item's last count if that is under an hour old, and
            no other operation or hub adjustment of the item has followed it. Always send it or `corrects`: a body with neither infers.
    CorrectedCount:
      type: [object, 'null']
      description: The count whose quantities these lines replace, or null for none.
      additionalProperties: false
      required: [till, sequence]
      properties:
        till: {$ref: '#/components/schemas/Till'}
        sequence: {$ref: '#/components/schemas/Count'}
    RecordedLines:
      type: array
      items:
        title: RecordedLine
        type: object
        required: [sku, quantity]
        properties:
          sku: {$ref: '#/components/schemas/Sku'}
          quantity: {$ref: '#/components/schemas/Count'}
          unit_price: {$ref: '#/components/schemas/Count'}
          ordered: {$ref: '#/components/schemas/Count', description: Of a count. The counted units in open orders.}
          difference:
            type: integer
            format: int64
            description: Of a count. Its quantity less the store's record, or less the quantity that it corrects.
          effective_at:
            type: string
            format: date-time
            description: Of a count. The time that orders its difference among the item's adjustments.
          corrects: {$ref: '#/components/schemas/CorrectedCount'}
    AccountSignupRequest:
      allOf: [$ref: '#/components/schemas/Write']
      unevaluatedProperties: false
      required: [account]
      properties:
        account: {$ref: '#/components/schemas/AccountNumber'}
    GiftCardIssueRequest:
      allOf: [$ref: '#/components/schemas/Write']
      unevaluatedProperties: false
      description: Has either `amount` or `empty`.
      properties:
        amount: {$ref: '#/components/schemas/Quantity'}
        empty: {type: boolean, default: false, description: 'Issues a card with no balance, for a load or a transfer.'}
        code:
          $ref: '#/components/schemas/GiftCardCode'
          description: Of a preprinted card. At least 8 letters and digits; case, spaces and hyphens are ignored.
        client_secret:
          type: string
          minLength: 16
          maxLength: 256
          description: >-
            A random text that a retry must repeat to get the card's code. It is never stored or returned. A store with
            `strict_tills` requires it without `code`.
    GiftCardLoadRequest:
      allOf: [$ref: '#/components/schemas/Write']
      unevaluatedProperties: false
      required: [code, amount]
      properties:
        code: {$ref: '#/components/schemas/GiftCardCode'}
        amount: {$ref: '#/components/schemas/Quantity'}
    GiftCardTransferRequest:
      allOf: [$ref: '#/components/schemas/Write']
      unevaluatedProperties: false
      description: Either `code` or `gift_card_key` names the source.
      required: [to_code, amount]
      properties:
        code: {$ref: '#/components/schemas/GiftCardCode'}
        gift_card_key: {$ref: '#/components/schemas/GiftCardKey'}
        to_code: {$ref: '#/components/schemas/GiftCardCode'}
        amount: {$ref: '#/components/schemas/Quantity'}
    GiftCardBlockRequest:
      allOf: [$ref: '#/components/schemas/Write']
      unevaluatedProperties: false
      description: Has either `code` or `gift_card_key`.
      properties:
        code: {$ref: '#/components/schemas/GiftCardCode'}
        gift_card_key: {$ref: '#/components/schemas/GiftCardKey'}
    PointAdjustmentRequest:
      allOf: [$ref: '#/components/schemas/Write']
      unevaluatedProperties: false
      required: [account, points, reason]
      properties:
        account: {$ref: '#/components/schemas/AccountNumber'}
        points: {$ref: '#/components/schemas/Points', description: 0 only for a closure.}
        reason: {type: string, enum: [goodwill, expiry, transfer, closure]}
        to_account: {$ref: '#/components/schemas/AccountNumber', description: Receives a transfer.}
    SupplierChargeRequest:
      allOf: [$ref: '#/components/schemas/Write']
      unevaluatedProperties: false
      required: [supplier, amount]
      properties:
        supplier: {type: string, minLength: 1, maxLength: 256}
        amount: {$ref: '#/components/schemas/Quantity'}
    PrefetchRequest:
      type: object
      additionalProperties: false
      description: Requires `lines`, `account` or both.
      not: {properties: {lines: false, account: false}}
      properties:
        lines: {$ref: '#/components/schemas/Lines'}
        account: {$ref: '#/components/schemas/AccountNumber'}
        till: {$ref: '#/components/schemas/Till', description: Ignored.}
        sequence: {$ref: '#/components/schemas/Count', description: Ignored.}

    Receipt:
      allOf: [$ref: '#/components/schemas/Write']
      description: |
        A sale with `goods_in_hand` has `found_lines`, which may be empty. A delivery has `pending_lines` if the store did
        not know some skus. Those move no stock: each becomes a later delivery by the till `escrow:pending-delivery`.
      required: [store, type, position, recorded_at, mode]
      properties:
        store: {$ref: '#/components/schemas/Store'}
        type:
          type: string
          enum:
            - sale
            - void
            - return
            - delivery
            - write_off
            - count
            - account_signup
            - gift_card_issue
            - supplier_charge
            - point_adjustment
            - account_block
            - gift_card_load
            - gift_card_transfer
            - gift_card_block
            - item_block
        position: {$ref: '#/components/schemas/Count', description: The index in the store's event log.}
        recorded_at: {type: string, format: date-time}
        mode: {$ref: '#/components/schemas/Mode'}
        code: {$ref: '#/components/schemas/GiftCardCode', description: Of an issue. The history masks it.}
        amount: {$ref: '#/components/schemas/Quantity'}
        account: {$ref: '#/components/schemas/AccountNumber'}
        lines: {$ref: '#/components/schemas/RecordedLines'}
        found_lines: {$ref: '#/components/schemas/StockLines'}
        uncovered_lines:
          $ref: '#/components/schemas/StockLines'
          description: Of an outgoing transfer. The units beyond the chain's balance, which other stores have sold.
        local_only: {type: boolean}
        order: {type: boolean}
        replaces: {$ref: '#/components/schemas/ReplacedOrder'}
        pending_lines: {$ref: '#/components/schemas/StockLines'}
    RequestFields:
      type: object
      description: The fields of the request of any operation. Points of 0 are absent.
      properties:
        lines: {$ref: '#/components/schemas/RecordedLines'}
        corrects: {$ref: '#/components/schemas/CorrectedCount'}
        account: {$ref: '#/components/schemas/AccountNumber'}
        earn_points: {$ref: '#/components/schemas/Points'}
        redeem_points: {$ref: '#/components/schemas/Points'}
        reverse_points: {$ref: '#/components/schemas/Points'}
        restore_points: {$ref: '#/components/schemas/Points'}
        gift_card: {$ref: '#/components/schemas/RecordedGiftCardAmount'}
        gift_cards:
          type: array
          description: Replaces `gift_card` if there are several.
          items: {$ref: '#/components/schemas/RecordedGiftCardAmount'}
        gift_card_key: {$ref: '#/components/schemas/GiftCardKey'}
        goods_in_hand: {type: boolean}
        local_only: {type: boolean}
        order: {type: boolean}
        replaces: {$ref: '#/components/schemas/ReplacedOrder'}
        restock: {type: boolean}
        skus: {type: array, description: Of an item block., items: {$ref: '#/components/schemas/Sku'}}
        blocked: {type: boolean}
        reason: {type: string}
        to_store: {$ref: '#/components/schemas/OtherStore'}
        from_store: {$ref: '#/components/schemas/OtherStore'}
        reference: {type: string, description: In a voided operation it appears only with `to_store` or `from_store`.}
        empty: {type: boolean}
        points: {$ref: '#/components/schemas/Points'}
        to_account: {$ref: '#/components/schemas/AccountNumber'}
        to_code: {$ref: '#/components/schemas/GiftCardCode'}
        to_gift_card_key: {$ref: '#/components/schemas/GiftCardKey'}
        supplier: {type: string}
        amount: {$ref: '#/components/schemas/Quantity'}
        original:
          title: OriginalOperation
          type: object
          required: [till, sequence]
          properties:
            store: {$ref: '#/components/schemas/Store'}
            till: {$ref: '#/components/schemas/Till'}
            sequence: {$ref: '#/components/schemas/Count'}
    RecordedOperation:
      allOf: [$ref: '#/components/schemas/Receipt', $ref: '#/components/schemas/RequestFields']
      description: A receipt with the fields of its request.
      properties:
        voided_sale:
          $ref: '#/components/schemas/RequestFields'
          description: For a void of a recorded sale, the fields of that sale.
        voided_delivery: {$ref: '#/components/schemas/RequestFields', description: Likewise for a delivery.}
        voided_write_off: {$ref: '#/components/schemas/RequestFields', description: Likewise for a write-off.}
    FoundOperation:
      allOf: [$ref: '#/components/schemas/RecordedOperation']
      required: [complete_through]
      properties:
        complete_through: {$ref: '#/components/schemas/CompleteThrough'}
        pruned_through:
          {type: integer, format: int64, description: Operations up to this position may have been pruned.}
    # A generated client reads an anyOf as its first schema, and drops the other fields. So a response with several forms
    # lists the fields of all of them, and validates with `if`.
    Outcome:
      type: object
      description: A `Refusal` if it has `status`, and otherwise a `Receipt`.
      if: {required: [status]}
      then: {$ref: '#/components/schemas/Refusal'}
      else: {$ref: '#/components/schemas/Receipt'}
      properties:
        type: {type: string}
        mode: {$ref: '#/components/schemas/Mode'}
        store: {$ref: '#/components/schemas/Store'}
        till: {$ref: '#/components/schemas/Till'}
        sequence: {$ref: '#/components/schemas/Count'}
        reference: {type: string}
        business_date: {type: string}
        position: {$ref: '#/components/schemas/Count'}
        recorded_at: {type: string, format: date-time}
        lines: {$ref: '#/components/schemas/RecordedLines'}
        found_lines: {$ref: '#/components/schemas/StockLines'}
        uncovered_lines: {$ref: '#/components/schemas/StockLines'}
        local_only: {type: boolean}
        order: {type: boolean}
        replaces: {$ref: '#/components/schemas/ReplacedOrder'}
        pending_lines: {$ref: '#/components/schemas/StockLines'}
        account: {$ref: '#/components/schemas/AccountNumber'}
        title: {type: string}
        status: {type: integer}
        code: {type: string}
        detail: {type: string}
        field: {type: string}
        cause: {$ref: '#/components/schemas/ShortageCause'}
        short_lines: {$ref: '#/components/schemas/ShortLines'}
        gift_card_index: {type: integer, description: The short or blocked one of several `gift_cards`.}
        requested: {$ref: '#/components/schemas/Count'}
        available: {$ref: '#/components/schemas/Count'}
        skus: {type: array, items: {type: string}}
        amount: {$ref: '#/components/schemas/Quantity'}
        missing_scope: {type: string}
        limit: {$ref: '#/components/schemas/Count'}
        state: {type: string}
        parked_points: {type: integer, format: int64}
        cursor: {type: string}
        complete_through: {$ref: '#/components/schemas/CompleteThrough'}
        pruned_through: {type: integer, format: int64}
    StoreOrHubItem:
      type: object
      description: A `StoreItem` at a store, and an `Item` at a hub.
      if: {required: [slice]}
      then: {$ref: '#/components/schemas/StoreItem'}
      else: {$ref: '#/components/schemas/Item'}
      required: [sku]
      properties:
        sku: {$ref: '#/components/schemas/Sku'}
        slice: {$ref: '#/components/schemas/Count'}
        slice_if_cut: {$ref: '#/components/schemas/Count'}
        blocked_locally: {type: boolean}
        stock: {type: [integer, 'null'], format: int64}
        ordered: {$ref: '#/components/schemas/Count'}
        mode: {$ref: '#/components/schemas/Mode'}
        name: {type: string}
        unit: {$ref: '#/components/schemas/Unit'}
        on_hand: {$ref: '#/components/schemas/Count'}
        debt: {$ref: '#/components/schemas/Count'}
        sold: {type: integer, format: int64}
        held: {$ref: '#/components/schemas/Count'}
        pool: {type: integer, format: int64}
        exclusive: {type: integer, format: int64}
        exclusive_pool: {type: integer, format: int64}
        unlocated: {type: integer, format: int64}
        compensated: {$ref: '#/components/schemas/Count'}
        oversell_limit: {$ref: '#/components/schemas/Count'}
        blocked: {type: boolean}
        imported: {$ref: '#/components/schemas/Count'}
        adjusted: {type: integer, format: int64}
        shortfall: {$ref: '#/components/schemas/Count'}
        reserved_for_backorders: {$ref: '#/components/schemas/Count'}
        counted_handovers: {$ref: '#/components/schemas/Count'}
        at_risk: {$ref: '#/components/schemas/Count'}
    StoreOrHubAccount:
      type: object
      description: A `StoreBalance` at a store, and an `Account` at a hub.
      if: {required: [slice]}
      then: {$ref: '#/components/schemas/StoreBalance'}
      else: {$ref: '#/components/schemas/Account'}
      properties:
        account: {$ref: '#/components/schemas/AccountNumber'}
        balance: {type: [integer, 'null'], format: int64}
        slice: {$ref: '#/components/schemas/Count'}
        mode: {$ref: '#/components/schemas/Mode'}
        debt: {$ref: '#/components/schemas/Count'}
        held: {$ref: '#/components/schemas/Count'}
        kind: {type: string}
        imported: {$ref: '#/components/schemas/Count'}
        is_parked: {type: boolean}
        blocked: {type: boolean}
    Problem:
      type: object
      description: An RFC 9457 problem document.
      required: [status, code]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        code: {type: string, description: Stable; use it to tell problems apart.}
        detail: {type: string}
        field: {type: string, description: 'The offending field, such as `lines[2].quantity`.'}
        missing_scope: {type: string, description: Of `forbidden`.}
        limit: {$ref: '#/components/schemas/Count', description: Of `body_too_large` and `too_many_cells`.}
        state: {type: string, description: Of an external action that cannot be retried or resolved.}
        parked_points: {type: integer, format: int64, description: Of `unknown_account`. A return can make it negative.}
        cursor: {type: string, description: Of `ledger_restored`.}
        complete_through: {$ref: '#/components/schemas/CompleteThrough'}
        pruned_through: {type: integer, format: int64}
    AdminActionPage:
      type: object
      required: [entries, cursor, next, is_complete, missing_nodes, has_gap]
      properties:
        entries: {type: array, items: {$ref: '#/components/schemas/AdminActionEntry'}}
        cursor: {type: string}
        next: {type: [string, 'null'], description: 'The cursor, if more entries exist now.'}
        is_complete: {type: boolean, description: 'If false, a later page has the entries of the missing nodes.'}
        missing_nodes: {type: array, items: {type: string}}
        has_gap: {type: boolean, description: Entries that follow `after` may have been deleted or lost.}
    AdminActionEntry:
      type: object
      required: [id, phase, time, node, token, actor, method, path, body_size_bytes, fields]
      properties:
        id: {type: string, description: The same in both entries of an action.}
        phase: {type: string, enum: [started, finished]}
        time: {type: string, format: date-time}
        node: {type: string}
        token: {type: string, description: The token's name.}
        actor: {type: [string, 'null']}
        method: {type: string}
        path: {type: string}
        body_size_bytes: {$ref: '#/components/schemas/Count'}
        idempotency_key: {type: string}
        fields: {type: object, additionalProperties: true, description: The body's fields that cannot be secret.}
        status: {type: integer}
        error: {type: string, description: The problem's `code`.}
    Refusal:
      allOf: [$ref: '#/components/schemas/Problem']
      required: [mode]
      properties:
        code:
          type: string
          examples:
            - insufficient_stock
            - insufficient_points
            - insufficient_funds
            - blocked_while_partitioned
            - already_exists
            - unknown_item
            - item_blocked
            - account_blocked
            - gift_card_blocked
            - voided
        mode: {$ref: '#/components/schemas/Mode'}
        cause: {$ref: '#/components/schemas/ShortageCause'}
        short_lines: {$ref: '#/components/schemas/ShortLines'}
        gift_card_index: {type: integer, description: The short or blocked one of several `gift_cards`.}
        requested: {$ref: '#/components/schemas/Count', description: Of points or a gift card.}
        available: {$ref: '#/components/schemas/Count', description: Of points or a gift card.}
        skus:
          {
            type: array,
            items: {type: string},
            description: 'The unknown or blocked items, or those that a corrected count lacks.',
          }
        store: {$ref: '#/components/schemas/Store'}
        till: {$ref: '#/components/schemas/Till'}
        sequence: {$ref: '#/components/schemas/Count'}
        reference: {type: string}
        business_date: {type: string}
    ShortLines:
      type: array
      items:
        title: RefusalShortLine
        type: object
        required: [sku, requested, available]
        properties:
          sku: {$ref: '#/components/schemas/Sku'}
          requested: {$ref: '#/components/schemas/Count'}
          available: {$ref: '#/components/schemas/Count', description: What the store could obtain.}
          cause: {$ref: '#/components/schemas/ShortageCause'}
    StoreItem:
      type: object
      required: [sku, slice, slice_if_cut, stock, mode]
      properties:
        sku: {$ref: '#/components/schemas/Sku'}
        slice: {$ref: '#/components/schemas/Count', description: What the store may spend now.}
        slice_if_cut: {type: integer, format: int64, minimum: 0, description: The slice with its standby part.}
        blocked_locally: {type: boolean, description: This store has its own block. Then `blocked` is true too.}
        stock:
          type: [integer, 'null']
          format: int64
          description: The store's record, which may be negative. Null if the store does not carry the item.
        ordered: {$ref: '#/components/schemas/Count', description: 'The units in open orders, which `stock` excludes.'}
        blocked: {type: boolean, description: 'The store refuses to sell the item, whatever its slice.'}
        mode: {$ref: '#/components/schemas/Mode'}
    StoreBalance:
      type: object
      required: [balance, slice, mode]
      properties:
        account: {$ref: '#/components/schemas/AccountNumber'}
        balance: {type: [integer, 'null'], format: int64, description: Null while partitioned.}
        debt: {$ref: '#/components/schemas/Count'}
        slice:
          $ref: '#/components/schemas/Count'
          description: What the store could spend if cut off now, an account's roaming allowance included.
        blocked: {type: boolean, description: 'While partitioned, only as far as the store knows.'}
        mode: {$ref: '#/components/schemas/Mode'}

    Page:
      type: object
      required: [next]
      properties:
        next: {type: [string, 'null'], description: The `after` of the following page; null on the last.}
        cursor: {type: string, description: 'In lists of records, an `after` from which to resume later.'}
    NumberedPage:
      type: object
      description: A page of a list that is ordered by store or by position.
      required: [next]
      properties:
        next:
          {type: [integer, 'null'], format: int64, description: The `after` of the following page; null on the last.}
    Item:
      type: object
      description: '`on_hand - debt - shortfall` = imported + adjustments + delivered + restocked returns + found - `sold` - written off.'
      required: [sku, name, unit, on_hand, debt, sold, held, pool, compensated, oversell_limit, blocked]
      properties:
        sku: {$ref: '#/components/schemas/Sku'}
        name: {type: string}
        unit: {$ref: '#/components/schemas/Unit'}
        on_hand: {$ref: '#/components/schemas/Count'}
        debt: {$ref: '#/components/schemas/Count', description: Compensated units that later stock has not repaid.}
        sold: {type: integer, format: int64, description: Net of voids.}
        held: {$ref: '#/components/schemas/Count', description: The sum of all slices.}
        pool:
          {
            type: integer,
            format: int64,
            description: '`on_hand - debt - shortfall - held`. Standby parts can make it negative.',
          }
        exclusive: {type: integer, format: int64, description: The sum of the slices' exclusive parts.}
        exclusive_pool: {type: integer, format: int64, description: '`on_hand - debt - shortfall - exclusive`.'}
        unlocated:
          {
            type: integer,
            format: int64,
            description: '`on_hand - debt - shortfall`, less the stock records of all stores.',
          }
        compensated: {$ref: '#/components/schemas/Count'}
        oversell_limit: {$ref: '#/components/schemas/Count'}
        blocked: {type: boolean}
        imported: {$ref: '#/components/schemas/Count'}
        adjusted: {type: integer, format: int64, description: The sum of the feed's adjustments.}
        shortfall:
          $ref: '#/components/schemas/Count'
          description: Missing units that no compensation covers. `/v1/recounts` lists the stores that should count.
        reserved_for_backorders:
          $ref: '#/components/schemas/Count'
          description: >-
            Units that customers await, because a store sold them beyond its record and has counted since. The stock
            records include them, and the balance does not.
        counted_handovers:
          $ref: '#/components/schemas/Count'
          description: Units that a count has lost, and that the negative record of their seller has already deducted.
        at_risk:
          $ref: '#/components/schemas/Count'
          description: Only in the list of overcommitted items. What the stores may spend beyond `on_hand`.
    Account:
      type: object
      description: '`balance - debt` is all points credited less all points spent.'
      required: [account, balance, debt]
      properties:
        account: {$ref: '#/components/schemas/AccountNumber'}
        balance: {$ref: '#/components/schemas/Count'}
        debt: {$ref: '#/components/schemas/Count'}
    StoreProgress:
      type: object
      required: [store, mode, merged_position, archived_position]
      properties:
        store: {$ref: '#/components/schemas/Store'}
        mode: {type: string, examples: [connected, partitioned, recovery]}
        merged_position:
          {$ref: '#/components/schemas/Count', description: The last position that every shard has merged.}
        highest_merged_position:
          $ref: '#/components/schemas/Count'
          description: The last position that any shard has merged. An audit needs the history through it.
        archived_position:
          $ref: '#/components/schemas/Count'
          description: The last position that this hub has archived, or 0 while its node for that store is down.
        backed_up_position:
          $ref: '#/components/schemas/Count'
          description: The part of `archived_position` that is in the backup repository, or all of it without one.
        epoch: {$ref: '#/components/schemas/Count'}
        open_claim_count: {$ref: '#/components/schemas/Count', description: Possible overruns that await settlement.}
        pending_directive_count:
          $ref: '#/components/schemas/Count'
          description: >-
            The directives that the store has not acknowledged. A retired store may still accept a signup or a
            gift-card issue until this is 0.
        memory_usage_bytes:
          {$ref: '#/components/schemas/Count', description: Its highest use of store_memory_limit_bytes at any shard.}
        is_reclaimable: {type: boolean, description: Its slices may be granted to other stores.}
        is_retiring: {type: boolean}
        is_retired: {type: boolean}
        awaits_final_report:
          type: boolean
          description: It was retired by force, and has neither reconnected nor been declared lost since.
        awaits_reset: {type: boolean, description: It has not reconnected since a restore of the hubs.}
        is_staging: {type: boolean, description: Part of a backlog has arrived. It is merged when the rest has.}
        is_archive_available:
          type: boolean
          description: False if this hub's archive node for the store is down or empty. `archived_position` is then 0.
    Balance:
      type: object
      required: [kind, balance, debt, held]
      properties:
        kind: {type: string, enum: [account, gift_card]}
        account: {$ref: '#/components/schemas/AccountNumber'}
        gift_card_id: {type: string, description: A serial number of the card. It says nothing about the code.}
        gift_card_key: {$ref: '#/components/schemas/GiftCardKey'}
        balance: {$ref: '#/components/schemas/Count'}
        debt: {$ref: '#/components/schemas/Count'}
        held: {$ref: '#/components/schemas/Count', description: The sum of all exclusive slices.}
        imported: {$ref: '#/components/schemas/Count'}
        is_parked: {type: boolean, description: Points were earned on an account that was never created.}
        blocked: {type: boolean}
    ShardBackup:
      type: object
      required: [shard, is_enabled, incarnation, ledger_index, backed_up_index, is_superseded, stores_awaiting_reset]
      properties:
        shard: {type: integer}
        is_enabled: {type: boolean}
        has_first_upload:
          {type: boolean, description: 'The current leader has uploaded all history that was due, at least once.'}
        url: {type: [string, 'null']}
        incarnation: {$ref: '#/components/schemas/Count', description: Rises with each restore.}
        ledger_index: {$ref: '#/components/schemas/Count', description: The last entry of the shard's log.}
        backed_up_index: {$ref: '#/components/schemas/Count', description: The last entry in the repository.}
        lag_ms: {$ref: '#/components/schemas/Count', description: How long the oldest other entry has waited.}
        history_lag_ms:
          $ref: '#/components/schemas/Count'
          description: The longest that a store's history has waited for its backup without progress.
        error: {type: [string, 'null'], description: Why the last upload failed.}
        is_superseded:
          {type: boolean, description: 'The shard runs from old disks, and serves nothing until it is restored.'}
        awaits_finish_restore: {type: boolean}
        stores_awaiting_reset: {type: array, items: {$ref: '#/components/schemas/Store'}}
    Availability:
      type: object
      required: [stores, unknown_stores, unknown_skus, replica_age_ms]
      properties:
        stores: {type: array, description: Ascending., items: {$ref: '#/components/schemas/StoreAvailability'}}
        unknown_stores: {type: array, items: {$ref: '#/components/schemas/Store'}}
        unknown_skus: {type: array, items: {type: string}}
        replica_age_ms:
          type: [integer, 'null']
          format: int64
          description: The answer reflects all that was merged this long before the read. 0 unless stale; null if unknown.
    StoreAvailability:
      type: object
      required: [store, mode, silence_ms, items]
      properties:
        store: {$ref: '#/components/schemas/Store'}
        mode: {$ref: '#/components/schemas/Mode'}
        silence_ms:
          type: [integer, 'null']
          format: int64
          description: |
            For how long the store's operations may be missing: at least this if it is `partitioned`, and else the time
            since its last merged report, at most. Null if unknown, as after a restore.
        items:
          type: array
          description: In the order and the spelling of `skus`.
          items:
            title: ItemAvailability
            type: object
            required: [sku, stock, available, blocked]
            properties:
              sku: {type: string}
              stock: {type: [integer, 'null'], format: int64, description: Null if the store does not carry the item.}
              available:
                $ref: '#/components/schemas/Count'
                description: The lower of `stock` and the item's `on_hand`. 0 for a blocked item or a retiring store.
              blocked: {type: boolean}
    Link:
      type: object
      required: [store, silence_ms, gateway_hub, reported_position]
      properties:
        store: {$ref: '#/components/schemas/Store'}
        silence_ms: {$ref: '#/components/schemas/Count', description: A lower bound if `gateway_hub` is null.}
        gateway_hub: {type: [integer, 'null'], description: Null if no current leader has heard from the store.}
        reported_position: {$ref: '#/components/schemas/Count'}
    Amounts:
      type: object
      description: Points and gift-card value by kind, such as `points_earned` or `gift_card_spent`. An absent kind is 0.
      additionalProperties: {type: integer, format: int64}
    RetainedSince:
      type: [string, 'null']
      format: date-time
      description: Operations up to this time may be missing, because they were pruned. Null if none was.
    StatementEntry:
      type: object
      required: [store, till, sequence, type, position, recorded_at, change, amounts]
      properties:
        store: {$ref: '#/components/schemas/Store'}
        till: {$ref: '#/components/schemas/Till'}
        sequence: {$ref: '#/components/schemas/Count'}
        type: {type: string, description: The type of the operation.}
        position: {$ref: '#/components/schemas/Count'}
        recorded_at: {type: string, format: date-time}
        reference: {type: string}
        business_date: {type: string}
        change: {type: integer, format: int64, description: What the operation added to the balance.}
        amounts: {$ref: '#/components/schemas/Amounts'}
    Statement:
      type: object
      required: [balance, debt, imported, operations, next, lagging_stores, retained_since]
      properties:
        balance: {$ref: '#/components/schemas/Count'}
        debt: {$ref: '#/components/schemas/Count'}
        imported: {$ref: '#/components/schemas/Count'}
        operations: {type: array, items: {$ref: '#/components/schemas/StatementEntry'}}
        next: {type: [string, 'null'], description: The `after` of the following page; null on the last.}
        lagging_stores:
          type: array
          items: {$ref: '#/components/schemas/Store'}
          description: The stores that may have operations in the balance, but not yet in the statement.
        retained_since: {$ref: '#/components/schemas/RetainedSince'}
    TillTotals:
      type: object
      required: [operation_counts, amounts]
      properties:
        till: {$ref: '#/components/schemas/Till', description: Absent from the store's total.}
        operation_counts:
          type: object
          description: The accepted operations by type, with `order` and `order_void` apart. An absent type is 0.
          additionalProperties: {type: integer, format: int64}
        amounts: {$ref: '#/components/schemas/Amounts'}
    DayTotals:
      type: object
      required: [store, business_date, total, tills, next, complete_through, retained_since]
      properties:
        store: {$ref: '#/components/schemas/Store'}
        business_date: {type: string}
        total: {$ref: '#/components/schemas/TillTotals'}
        tills: {type: array, items: {$ref: '#/components/schemas/TillTotals'}}
        next: {type: [string, 'null'], description: The `after` of the following page; null on the last.}
        complete_through: {$ref: '#/components/schemas/CompleteThrough'}
        retained_since: {$ref: '#/components/schemas/RetainedSince'}
        is_lagging: {type: boolean, description: 'At a hub: the ledger has merged more than `complete_through`.'}
    LiabilitySums:
      type: object
      description: A sum can exceed 64 bits.
      required: [count, balance, debt, parked]
      properties:
        count: {$ref: '#/components/schemas/Count', description: The number of accounts or cards.}
        balance: {type: number, description: What the chain owes their holders.}
        debt: {type: number, description: What holders have overdrawn.}
        parked: {type: number, description: What was credited to accounts or cards that were never created.}
    Liabilities:
      type: object
      required: [points, gift_cards]
      properties:
        points: {$ref: '#/components/schemas/LiabilitySums'}
        gift_cards: {$ref: '#/components/schemas/LiabilitySums'}
    FeedEntry:
      type: object
      required: [id, type, data]
      properties:
        id: {type: string, description: Unique and the same at every hub.}
        type: {type: string, enum: [operation, import, adjustment, compensation, pruned_history]}
        recorded_at: {type: string, format: date-time}
        already_exported:
          type: array
          description: Only after the cursor of an export. The changes of this operation that the export includes; subtract them.
          items: {$ref: '#/components/schemas/ExportedChange'}
        data: {$ref: '#/components/schemas/FeedData'}
    ExportedBalance:
      type: object
      description: It has one of `sku`, `account` and `gift_card_key`.
      required: [balance, imported, is_parked]
      properties:
        sku: {$ref: '#/components/schemas/Sku'}
        account: {$ref: '#/components/schemas/AccountNumber'}
        gift_card_key: {type: string}
        balance: {type: integer, format: int64, description: Negative for a debt.}
        imported: {type: integer, format: int64}
        is_parked: {type: boolean, description: 'The account or card has operations, but was not created yet.'}
    ExportedChange:
      type: object
      description: It has one of `sku`, `account` and `gift_card_key`.
      required: [change]
      properties:
        sku: {$ref: '#/components/schemas/Sku'}
        account: {$ref: '#/components/schemas/AccountNumber'}
        gift_card_key: {type: string}
        change: {type: integer, format: int64}
    FeedData:
      allOf: [$ref: '#/components/schemas/RequestFields']
      description: |
        The entry's `type` says which fields it has. An `operation` is a `RecordedOperation`, and a `compensation` a
        `Compensation`. An `adjustment` with `derived_total` is the ledger's own, and its `reason` is `count` or
        `found_cancelled`. It has `store` unless an operator's adjustment caused it.
      if: {required: [position]}
      then: {$ref: '#/components/schemas/RecordedOperation'}
      else:
        if: {required: [kind]}
        then: {$ref: '#/components/schemas/Compensation'}
      dependentRequired:
        after_position: [store, last_position]
        subject: [row_count, total_quantity]
        idempotency_key: [sku, quantity, reason]
      properties:
        store: {$ref: '#/components/schemas/Store'}
        till: {$ref: '#/components/schemas/Till'}
        sequence: {$ref: '#/components/schemas/Count'}
        reference: {type: string}
        business_date: {type: string}
        type: {type: string, description: The type of an operation.}
        position: {$ref: '#/components/schemas/Count'}
        recorded_at: {type: string, format: date-time}
        mode: {$ref: '#/components/schemas/Mode'}
        code: {$ref: '#/components/schemas/GiftCardCode'}
        lines: {$ref: '#/components/schemas/RecordedLines'}
        found_lines: {$ref: '#/components/schemas/StockLines'}
        uncovered_lines: {$ref: '#/components/schemas/StockLines'}
        pending_lines: {$ref: '#/components/schemas/StockLines'}
        voided_sale: {$ref: '#/components/schemas/RequestFields'}
        voided_delivery: {$ref: '#/components/schemas/RequestFields'}
        voided_write_off: {$ref: '#/components/schemas/RequestFields'}
        id: {type: integer, format: int64}
        kind: {type: string}
        gift_card_id: {type: string}
        epoch: {$ref: '#/components/schemas/Count'}
        action: {type: string}
        sku: {$ref: '#/components/schemas/Sku'}
        quantity: {type: integer, format: int64}
        idempotency_key: {type: string, description: Of an adjustment.}
        reverses: {type: string, description: The `idempotency_key` of the adjustment that this one undoes.}
        effective_at: {type: string, format: date-time, description: Orders an adjustment or a count among the others.}
        derived_total:
          type: integer
          format: int64
          description: The item's sum of all `count` and `found_cancelled` adjustments, with this one.
        subject: {type: string, description: Of an import.}
        row_count: {$ref: '#/components/schemas/Count'}
        total_quantity: {type: integer, format: int64}
        after_position: {$ref: '#/components/schemas/Count', description: Of pruned history.}
        last_position: {$ref: '#/components/schemas/Count'}
    ProductRow:
      type: object
      required: [sku, name, unit, stock]
      properties:
        sku: {$ref: '#/components/schemas/Sku'}
        name: {type: string, maxLength: 256}
        unit: {$ref: '#/components/schemas/Unit'}
        stock: {type: integer, format: int64, minimum: 0, maximum: 1000000000000000}
        verbatim:
          type: boolean
          description: Takes exactly this sku, even if it looks altered or another form of its UPC is an item.
    StockRow:
      type: object
      required: [store, sku, stock]
      properties:
        store: {$ref: '#/components/schemas/Store'}
        sku: {$ref: '#/components/schemas/Sku'}
        stock: {type: integer, format: int64, minimum: 0, maximum: 1000000000000}
    StockRecord:
      type: object
      required: [sku, stock, held, exclusive]
      properties:
        sku: {$ref: '#/components/schemas/Sku'}
        stock: {type: integer, format: int64, description: Negative if the store sold more than its record.}
        held: {$ref: '#/components/schemas/Count'}
        exclusive: {$ref: '#/components/schemas/Count'}
    RefusalReport:
      type: object
      required: [items, stores]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/ItemRefusals'}}
        stores: {type: array, items: {$ref: '#/components/schemas/StoreRefusals'}}
    ItemRefusals:
      type: object
      required: [sku, name, refused_count, store_count]
      properties:
        sku: {type: string}
        name: {type: string, description: Empty while the item's shard is unavailable.}
        refused_count:
          {type: integer, format: int64, description: A lower bound of the refused sales in which it was short.}
        store_count: {type: integer, description: The stores that have it among their 100 most refused items.}
    StoreRefusals:
      type: object
      required: [store, age_ms, sale_count, refused_counts, sampled_basket_count, cut_coverage]
      properties:
        store: {$ref: '#/components/schemas/Store'}
        age_ms: {type: integer, format: int64, description: The time since the store sent these figures.}
        sale_count: {type: integer, format: int64, description: Accepted and refused sales.}
        refused_counts:
          type: object
          description: Sales that lacked stock, points or funds, by `cause`. Those before an upgrade are `unspecified`.
          additionalProperties: {type: integer, format: int64}
        sampled_basket_count: {type: integer}
        cut_coverage:
          type: [number, 'null']
          description: The share of the sampled baskets whose items were within `slice_if_cut` when they arrived.
    Recount:
      type: object
      required: [store, sku, name, unit, stock, found]
      properties:
        store: {$ref: '#/components/schemas/Store'}
        sku: {$ref: '#/components/schemas/Sku'}
        name: {type: string}
        unit: {$ref: '#/components/schemas/Unit'}
        stock: {type: integer, format: int64}
        found: {type: integer, format: int64, description: The units booked as found since the last count.}
        shortfall: {$ref: '#/components/schemas/Count', description: The item's shortfall.}
    AccountRow:
      type: object
      required: [account, points]
      properties:
        account: {$ref: '#/components/schemas/AccountNumber'}
        points: {type: integer, format: int64, minimum: 0, maximum: 1000000000000000}
        home_store: {$ref: '#/components/schemas/Store'}
    GiftCardRow:
      type: object
      required: [code_hash, balance]
      properties:
        code_hash:
          type: string
          pattern: '^[0-9a-fA-F]{16}$'
          description: The first 8 bytes of the HMAC-SHA256 of the canonical code under the gift-card secret.
        balance: {type: integer, format: int64, minimum: 0, maximum: 1000000000000}
    DemandRow:
      type: object
      required: [store, sku, units_per_day]
      properties:
        store: {$ref: '#/components/schemas/Store'}
        sku: {$ref: '#/components/schemas/Sku'}
        units_per_day: {type: number, minimum: 0, maximum: 1000000000000}
    Settings:
      type: object
      properties:
        roaming_allowance_cap:
          $ref: '#/components/schemas/Points'
          description: The most points of one account that a partitioned store may spend without an exclusive slice.
        reclaim_policy: {type: string, enum: [full, none, forecast]}
        store_memory_limit_bytes:
          {
            type: integer,
            format: int64,
            minimum: 1048576,
            description: The most memory that one store can make one shard use.,
          }
        shard_memory_limit_bytes:
          type: integer
          format: int64
          minimum: 1048576
          description: The most memory that all stores together can make one shard use.
        found_limit:
          type: integer
          format: int64
          minimum: 0
          description: The most units of one item that one store may book as goods in hand between two counts.
        is_uniform:
          {type: boolean, readOnly: true, description: False if an update reached only some shards. Repeat it.}
    Counters:
      type: object
      properties:
        item_count: {$ref: '#/components/schemas/Count'}
        account_count: {$ref: '#/components/schemas/Count', description: Includes gift cards and parked accounts.}
        compensation_count: {$ref: '#/components/schemas/Count'}
        overcommitted_key_count: {$ref: '#/components/schemas/Count'}
        pending_action_count: {$ref: '#/components/schemas/Count'}
        in_doubt_action_count: {$ref: '#/components/schemas/Count'}
        failed_action_count: {$ref: '#/components/schemas/Count', description: Without the resolved ones.}
        merged_entry_count: {$ref: '#/components/schemas/Count'}
        borrow_count: {$ref: '#/components/schemas/Count'}
        grant_count: {$ref: '#/components/schemas/Count'}
        recall_count: {$ref: '#/components/schemas/Count'}
        state_size_bytes: {$ref: '#/components/schemas/Count'}
    Compensation:
      type: object
      required: [id, kind, store, epoch, quantity, action, recorded_at]
      properties:
        id: {type: integer, format: int64}
        kind: {type: string, enum: [stock, points, gift_card]}
        gift_card_id: {type: string, description: A card is overdrawn only after a disaster.}
        sku: {$ref: '#/components/schemas/Sku'}
        account: {$ref: '#/components/schemas/AccountNumber'}
        store: {$ref: '#/components/schemas/Store'}
        epoch: {$ref: '#/components/schemas/Count'}
        quantity: {$ref: '#/components/schemas/Count'}
        action: {type: string, examples: [backorder, refund, points_debt, gift_card_debt]}
        recorded_at: {type: string, format: date-time}
    ExternalAction:
      type: object
      required: [id, store, state]
      properties:
        id: {type: integer, format: int64}
        store: {$ref: '#/components/schemas/Store'}
        state: {type: string, enum: [pending, done, failed, in_doubt]}
        type: {type: string, enum: [supplier_charge, compensation_notice]}
        compensation: {$ref: '#/components/schemas/Compensation'}
        recorded_at: {type: string, format: date-time}
        idempotency_key: {type: string, description: The header of every attempt.}
        attempt_count: {$ref: '#/components/schemas/Count'}
        revision: {$ref: '#/components/schemas/Count', description: In quotation marks it is the `ETag`.}
        is_resolved: {type: boolean, description: An operator has recorded the outcome.}
        detail: {type: string, description: The last result or the operator's note.}
        till: {type: string}
        sequence: {$ref: '#/components/schemas/Count'}
        reference: {type: string}
        business_date: {type: string}
        supplier: {type: string}
        amount: {$ref: '#/components/schemas/Quantity'}
