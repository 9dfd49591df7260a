// The look-ups of an account and of an operation. They are not refreshed, so each result has its subject and its time.

import {describeError} from './api.js';
import {
  MAX_ROW_COUNT,
  addSubmitListener,
  createBadge,
  createElement,
  createFigures,
  createTable,
  formatCurrentTime,
  formatTime,
} from './dom.js';
import {formatItem, formatItemQuantity, loadLabels} from './labels.js';
import {setContent} from './patch.js';

/** @typedef {import('./api.js').LedgerReader} LedgerReader */
/** @typedef {{sku: string, quantity: number, unit_price?: number}} Line */

const OMITTED_FIELDS = ['store', 'till', 'sequence', 'recorded_at', 'complete_through', 'pruned_through'];
const LINE_TITLES = {lines: 'Item', found_lines: 'Found item', pending_lines: 'Unknown item'};

/**
 * The latest look-up of each panel. The response to an earlier one is dropped.
 * @type {Map<string, Promise<Node[]>>}
 */
const latestLookups = new Map();

/** @param {() => LedgerReader} getReader */
export function initializeLookups(getReader) {
  addSubmitListener('account-form', ({account}) =>
    showResult('account', `Account ${account}`, getReader(), (reader) => describeAccount(reader, account)),
  );
  addSubmitListener('operation-form', ({store, till, sequence}) =>
    showResult('operation', `Store ${store}, till ${till}, sequence ${sequence}`, getReader(), (reader) =>
      describeOperation(reader, store, `/v1/stores/${store}/operations/${encodeURIComponent(till)}/${sequence}`),
    ),
  );
}

/**
 * @param {string} id @param {string} subject @param {LedgerReader} reader
 * @param {(reader: LedgerReader) => Promise<Node[]>} readContent
 */
export async function showResult(id, subject, reader, readContent) {
  setContent(id, createElement('h3', '', subject), createElement('p', 'note', 'Reading…'));
  const lookup = readContent(reader).catch((error) => [createElement('p', 'error', describeError(error))]);
  latestLookups.set(id, lookup);
  const content = await lookup;
  if (latestLookups.get(id) === lookup) {
    const warning = reader.isStale ? [createElement('p', 'error', 'This result may be out of date.')] : [];
    const time = createElement('p', 'note', `Read at ${formatCurrentTime()}. It is not refreshed.`);
    setContent(id, createElement('h3', '', subject), time, ...warning, ...content);
  }
}

/** @param {LedgerReader} reader @param {string} account */
async function describeAccount(reader, account) {
  const {balance, debt, held} = await reader.read(`/v1/accounts/${account}`);
  const figures = {Points: balance, 'Points owed': debt, 'Points held by stores': held};
  return [createElement('dl', 'figures', ...createFigures(figures))];
}

/** @param {LedgerReader} reader @param {string} store @param {string} path */
async function describeOperation(reader, store, path) {
  // Read first, so that the search for a void covers at least what `progress` reports as archived.
  const progress = await reader.read(`/v1/stores/${store}`);
  const {voided_sale: voidedSale, ...operation} = await reader.read(path);
  const saleVoid = operation.type === 'sale' ? await reader.readOptional(`${path}/void`) : null;
  const content = await describeFields(reader, {...operation, 'time (UTC)': formatTime(operation.recorded_at)});
  // A hub node of release 0.1.0 answers with the sale itself.
  if (saleVoid?.type === 'void') {
    const text = ` by till ${saleVoid.till}, sequence ${saleVoid.sequence}, at ${formatTime(saleVoid.recorded_at)} UTC.`;
    const notice = createElement(
      'p',
      'error',
      createBadge('voided'),
      text,
      ' Its goods, points and payment are reversed.',
    );
    return [notice, createElement('div', 'reversed', ...content)];
  }
  const isHistoryComplete =
    (progress.is_retired && !progress.awaits_final_report) ||
    (progress.mode === 'connected' && progress.archived_position >= progress.merged_position);
  if (operation.type === 'sale' && !isHistoryComplete) {
    const text = `This hub lacks the store's operations after position ${progress.archived_position}`;
    return [createElement('p', 'error', `${text}, so the sale may have been voided.`), ...content];
  }
  return voidedSale
    ? [...content, createElement('h3', '', 'The voided sale'), ...(await describeFields(reader, voidedSale))]
    : content;
}

/** @param {LedgerReader} reader @param {Record<string, any>} fields */
async function describeFields(reader, fields) {
  const figures = Object.entries(fields)
    .filter(([name]) => !OMITTED_FIELDS.includes(name) && !(name in LINE_TITLES))
    .map(([name, value]) => [name.replaceAll('_', ' '), formatValue(value)]);
  const tables = Object.entries(LINE_TITLES)
    .filter(([name]) => fields[name]?.length > 0)
    .map(([name, title]) => describeLines(reader, title, fields[name]));
  return [
    createElement('dl', 'figures', ...createFigures(Object.fromEntries(figures))),
    ...(await Promise.all(tables)),
  ];
}

/** @param {unknown} value a scalar, or an object of scalars */
function formatValue(value) {
  return value instanceof Object
    ? Object.entries(value)
        .map((entry) => entry.join(' '))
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
