// The look-ups whose results have pages: items by name, a store's stock, and a member's statement.

import {
  addSubmitListener,
  createButton,
  createElement,
  createTable,
  formatNumber,
  formatQuantity,
  formatTime,
} from './dom.js';
import {ITEM_COLUMNS} from './items.js';
import {formatItem, formatItemQuantity, loadLabels} from './labels.js';
import {showResult} from './lookups.js';

/** @typedef {import('./api.js').LedgerReader} LedgerReader */
/** @typedef {import('./api.js').Item} Item */
/** @typedef {{sku: string, stock: number, held: number}} StockRecord */
/**
 * @typedef {{store: number, till: string, sequence: number, type: string, recorded_at: string, change: number,
 *     reference?: string}} StatementEntry
 * @typedef {{id: string, subject: string, path: string, parameters?: Record<string, string>,
 *     describePage: (page: any, reader: LedgerReader) => Node[] | Promise<Node[]>}} List
 */

const PAGE_ROW_COUNT = 50;

/** @type {() => LedgerReader} */
let getCurrentReader;

/** @param {() => LedgerReader} getReader */
export function initializeLists(getReader) {
  getCurrentReader = getReader;
  addSubmitListener('search-form', ({text}) =>
    showPage({
      id: 'search',
      subject: `Names with “${text}”`,
      path: '/v1/item-search',
      parameters: {name: text},
      describePage: describeItems,
    }),
  );
  addSubmitListener('stock-form', ({store}) =>
    showPage({id: 'stock', subject: `Store ${store}`, path: `/v1/stores/${store}/stock`, describePage: describeStock}),
  );
  addSubmitListener('account-form', ({account}) =>
    showPage({
      id: 'statement',
      subject: `Statement of ${account}, oldest first`,
      path: `/v1/accounts/${account}/operations`,
      describePage: describeStatement,
    }),
  );
}

/** @param {List} list @param {string[]} cursors those of the second page through the one to show */
function showPage(list, cursors = []) {
  const subject = cursors.length === 0 ? list.subject : `${list.subject}, page ${cursors.length + 1}`;
  const after = cursors.at(-1);
  const parameters = {...list.parameters, ...(after ? {after} : {}), limit: String(PAGE_ROW_COUNT)};
  showResult(list.id, subject, getCurrentReader(), async (reader) => {
    const page = await reader.read(list.path, parameters);
    const buttons = [
      ...(after ? [createButton('Previous page', () => showPage(list, cursors.slice(0, -1)))] : []),
      ...(page.next === null ? [] : [createButton('Next page', () => showPage(list, [...cursors, page.next]))]),
    ];
    return [...(await list.describePage(page, reader)), createElement('div', 'fields pager', ...buttons)];
  });
}

/** @param {{items: Item[]}} page */
function describeItems({items}) {
  /** @type {import('./dom.js').Column<Item>[]} */
  const columns = [
    ...ITEM_COLUMNS,
    {title: 'On hand', getCell: (item) => formatQuantity(item.on_hand, item.unit), isNumber: true},
  ];
  const table = createTable(items, 'No item matches.', columns, (item) => item.sku);
  return [createElement('div', 'scroll', table)];
}

/** @param {{stock: StockRecord[]}} page @param {LedgerReader} reader */
async function describeStock({stock}, reader) {
  await loadLabels(
    reader,
    stock.map((record) => record.sku),
  );
  const table = createTable(stock, 'There are no stock records.', [
    {title: 'Item', getCell: (record) => formatItem(record.sku)},
    {title: 'Record', getCell: (record) => formatItemQuantity(record.sku, record.stock), isNumber: true},
    {title: 'Held', getCell: (record) => formatItemQuantity(record.sku, record.held), isNumber: true},
  ]);
  return [createElement('div', 'scroll', table)];
}

/** @param {{operations: StatementEntry[], lagging_stores: number[], retained_since: ?string}} page */
function describeStatement({operations, lagging_stores: laggingStores, retained_since: retainedSince}) {
  const table = createTable(operations, 'There are no operations.', [
    {title: 'Time (UTC)', getCell: (entry) => formatTime(entry.recorded_at)},
    {title: 'Store', getCell: (entry) => String(entry.store)},
    {title: 'Till', getCell: (entry) => entry.till},
    {title: 'Sequence', getCell: (entry) => String(entry.sequence)},
    {title: 'Type', getCell: (entry) => entry.type.replaceAll('_', ' ')},
    {title: 'Reference', getCell: (entry) => entry.reference ?? ''},
    {title: 'Points', getCell: (entry) => (entry.change > 0 ? '+' : '') + formatNumber(entry.change), isNumber: true},
  ]);
  const notes = [
    ...(laggingStores.length === 0 ? [] : [`Stores whose latest operations may be missing: ${laggingStores.length}.`]),
    ...(retainedSince === null ? [] : [`Operations up to ${formatTime(retainedSince)} UTC may have been pruned.`]),
  ];
  return [createElement('div', 'scroll', table), ...notes.map((text) => createElement('p', 'note', text))];
}
