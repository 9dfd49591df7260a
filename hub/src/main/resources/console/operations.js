// One operation of a store's history, with the void or the replacement that has ended it.

import {isFullyMerged} from './api.js';
import {MAX_ROW_COUNT, createBadge, createElement, createFigures, createTable, formatTime} from './dom.js';
import {formatItem, formatItemQuantity, loadLabels} from './labels.js';

/** @typedef {import('./api.js').LedgerReader} LedgerReader */
/** @typedef {Record<string, any>} Operation */
/** @typedef {{sku: string, quantity: number, unit_price?: number}} Line */
/** @typedef {{code: string, gift_card_key?: string, amount: number}} GiftCard */

const REPLACEMENT_TILL = 'escrow:replacement';
const LINE_TITLES = {lines: 'Item', found_lines: 'Found item', pending_lines: 'Unknown item'};

/**
 * The types that a void can undo. A void has the undone operation as the field `voided_TYPE`.
 * @type {Record<string, string>}
 */
const NAME_BY_VOIDABLE_TYPE = {sale: 'sale', delivery: 'delivery', write_off: 'write-off'};

/** The fields that are no figure: the look-up's subject has them, or they have a table. */
const OMITTED_FIELDS = [
  ...['store', 'till', 'sequence', 'recorded_at', 'complete_through', 'pruned_through', 'gift_card', 'gift_cards'],
  ...Object.keys(LINE_TITLES),
  ...Object.keys(NAME_BY_VOIDABLE_TYPE).map((type) => `voided_${type}`),
];

/** @param {LedgerReader} reader @param {string} store @param {string} till @param {string} sequence */
export async function describeOperation(reader, store, till, sequence) {
  const path = `/v1/stores/${store}/operations/${encodeURIComponent(till)}/${sequence}`;
  // Read first, so that the search for a void covers at least what `progress` reports as archived.
  const progress = await reader.read(`/v1/stores/${store}`);
  const operation = await reader.read(path);
  const content = await describeFields(reader, {...operation, 'time (UTC)': formatTime(operation.recorded_at)});
  const typeName = operation.order ? 'order' : NAME_BY_VOIDABLE_TYPE[operation.type];
  if (typeName === undefined) {
    return [...content, ...(await describeVoidedOperation(reader, operation))];
  }
  const laterVoid = await reader.readOptional(`${path}/void`);
  if (laterVoid?.till === REPLACEMENT_TILL) {
    return [await describeReplacement(reader, laterVoid), ...content];
  }
  if (laterVoid !== null) {
    const effect = typeName === 'sale' ? 'Its goods, points and payment are reversed.' : `The ${typeName} is undone.`;
    const notice = createElement('p', 'error', createBadge('voided'), ` by ${describeOrigin(laterVoid)}. ${effect}`);
    return [notice, createElement('div', 'reversed', ...content)];
  }
  if (!isFullyMerged(progress) || (!progress.is_retired && progress.archived_position < progress.merged_position)) {
    const text = `This hub lacks the store's operations after position ${progress.archived_position}`;
    const endings = operation.order ? 'handed over, edited or voided' : 'voided';
    return [createElement('p', 'error', `${text}, so the ${typeName} may have been ${endings}.`), ...content];
  }
  return operation.order ? [createElement('p', '', 'The order is open.'), ...content] : content;
}

/** @param {Operation} operation */
function describeOrigin({till, sequence, recorded_at: recordedAt}) {
  return `till ${till}, sequence ${sequence}, at ${formatTime(recordedAt)} UTC`;
}

/** @param {LedgerReader} reader @param {Operation} orderVoid the void that directly precedes the sale which replaces an order */
async function describeReplacement(reader, {store, position}) {
  const page = await reader.read(`/v1/stores/${store}/operations`, {after: String(position), limit: '1'});
  const [sale] = page.operations;
  if (!sale?.replaces) {
    return createElement(
      'p',
      '',
      createBadge('replaced'),
      ' by a handover or an edit that this hub does not have yet.',
    );
  }
  const effect = sale.order ? 'That order has the current lines.' : 'That sale has the goods and the payment.';
  return createElement(
    'p',
    '',
    createBadge(sale.order ? 'edited' : 'handed_over'),
    ` by ${describeOrigin(sale)}. ${effect}`,
  );
}

/**
 * Returns nothing unless `operation` is a void.
 * @param {LedgerReader} reader @param {Operation} operation
 */
async function describeVoidedOperation(reader, operation) {
  const type = Object.keys(NAME_BY_VOIDABLE_TYPE).find((candidate) => `voided_${candidate}` in operation);
  if (type === undefined) {
    return [];
  }
  const title =
    operation.till === REPLACEMENT_TILL ? 'The replaced order' : `The voided ${NAME_BY_VOIDABLE_TYPE[type]}`;
  return [createElement('h3', '', title), ...(await describeFields(reader, operation[`voided_${type}`]))];
}

/** @param {LedgerReader} reader @param {Operation} fields */
async function describeFields(reader, fields) {
  const figures = Object.entries(fields)
    .filter(([name, value]) => value !== null && !OMITTED_FIELDS.includes(name))
    .map(([name, value]) => [name.replaceAll('_', ' '), formatValue(value)]);
  const tables = Object.entries(LINE_TITLES)
    .filter(([name]) => fields[name]?.length > 0)
    .map(([name, title]) => describeLines(reader, title, fields[name]));
  const giftCards = fields.gift_card ? [fields.gift_card] : fields.gift_cards;
  return [
    createElement('dl', 'figures', ...createFigures(Object.fromEntries(figures))),
    ...(await Promise.all(tables)),
    ...(giftCards ? [describeGiftCards(giftCards)] : []),
  ];
}

/** @param {unknown} value @returns {string} */
function formatValue(value) {
  if (Array.isArray(value)) {
    return value.map(formatValue).join(', ');
  }
  return value instanceof Object
    ? Object.entries(value)
        .map(([name, member]) => `${name} ${formatValue(member)}`)
        .join(', ')
    : String(value);
}

/** @param {LedgerReader} reader @param {string} title @param {Line[]} lines */
async function describeLines(reader, title, lines) {
  await loadLabels(
    reader,
    lines.slice(0, MAX_ROW_COUNT).map((line) => line.sku),
  );
  const table = createTable(lines, '', [
    {title, getCell: (line) => formatItem(line.sku)},
    {title: 'Quantity', getCell: (line) => formatItemQuantity(line.sku, line.quantity), isNumber: true},
    {title: 'Price, minor units', getCell: (line) => line.unit_price ?? '', isNumber: true},
  ]);
  return createElement('div', 'scroll', table);
}

/** @param {GiftCard[]} giftCards */
function describeGiftCards(giftCards) {
  const table = createTable(giftCards, '', [
    {title: 'Gift card', getCell: (card) => card.code},
    {title: 'Key', getCell: (card) => card.gift_card_key ?? ''},
    {title: 'Amount, minor units', getCell: (card) => card.amount, isNumber: true},
  ]);
  return createElement('div', 'scroll', table);
}
