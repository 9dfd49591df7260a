// The look-ups whose results have pages: items by name, a store's stock, and a member's statement.

import {isFullyMerged} from './api.js';
import {addSubmitListener, createElement, createTable, formatNumber, formatQuantity, formatTime} from './dom.js';
import {ITEM_COLUMNS} from './items.js';
import {formatItem, formatItemQuantity, loadLabels} from './labels.js';
import {replaceResult, showResult} from './lookups.js';
import {createPageContainer, createPager} from './pager.js';

/** @typedef {import('./api.js').LedgerReader} LedgerReader */
/** @typedef {import('./api.js').Item} Item */
/** @typedef {{sku: string, stock: number, held: number}} StockRecord */
/**
 * @typedef {{store: number, till: string, sequence: number, type: string, recorded_at: string, change: number,
 *     reference?: string}} StatementEntry
 * @typedef {{id: string, subject: string, path: string, parameters?: Record<string, string>,
 *     readWarnings?: (reader: LedgerReader) => Promise<string[]>,
 *     createPageTable: (page: any, reader: LedgerReader) => HTMLElement | Promise<HTMLElement>,
 *     listNotes?: (page: any) => string[]}} List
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
      createPageTable: createItemTable,
    }),
  );
  addSubmitListener('stock-form', ({store}) =>
    showPage({
      id: 'stock',
      subject: `Store ${store}`,
      path: `/v1/stores/${store}/stock`,
      readWarnings: (reader) => readStoreWarnings(reader, store),
      createPageTable: createStockTable,
    }),
  );
  addSubmitListener('account-form', ({account}) =>
    showPage({
      id: 'statement',
      subject: `Statement of ${account}, oldest first`,
      path: `/v1/accounts/${account}/operations`,
      createPageTable: createStatementTable,
      listNotes: listStatementNotes,
    }),
  );
}

/** @param {List} list @param {string[]} cursors those of the second page through the one to show */
function showPage(list, cursors = [], show = showResult) {
  const subject = cursors.length === 0 ? list.subject : `${list.subject}, page ${cursors.length + 1}`;
  const after = cursors.at(-1);
  const parameters = {...list.parameters, ...(after ? {after} : {}), limit: String(PAGE_ROW_COUNT)};
  show(list.id, subject, getCurrentReader(), async (reader) => {
    const warnings = (await list.readWarnings?.(reader)) ?? [];
    const page = await reader.read(list.path, parameters);
    return [
      ...warnings.map((text) => createElement('p', 'error', text)),
      createPageContainer(cursors, await list.createPageTable(page, reader)),
      createPager(cursors, page.next, (newCursors) => showPage(list, newCursors, replaceResult)),
      ...(list.listNotes?.(page) ?? []).map((text) => createElement('p', 'note', text)),
    ];
  });
}

/** @param {{items: Item[]}} page */
function createItemTable({items}) {
  /** @type {import('./dom.js').Column<Item>[]} */
  const columns = [
    ...ITEM_COLUMNS,
    {title: 'On hand', getCell: (item) => formatQuantity(item.on_hand, item.unit), isNumber: true},
  ];
  return createTable(items, 'No item matches.', columns, (item) => item.sku);
}

/** @param {LedgerReader} reader @param {string} store */
async function readStoreWarnings(reader, store) {
  const progress = await reader.read(`/v1/stores/${store}`);
  return isFullyMerged(progress)
    ? []
    : ['The store is cut off or recovering, so these records may lack its latest sales and deliveries.'];
}

/** @param {{stock: StockRecord[]}} page @param {LedgerReader} reader */
async function createStockTable({stock}, reader) {
  await loadLabels(
    reader,
    stock.map((record) => record.sku),
  );
  return createTable(stock, 'There are no stock records.', [
    {title: 'Item', getCell: (record) => formatItem(record.sku)},
    {title: 'Record', getCell: (record) => formatItemQuantity(record.sku, record.stock), isNumber: true},
    {title: 'Held', getCell: (record) => formatItemQuantity(record.sku, record.held), isNumber: true},
  ]);
}

/** @param {{operations: StatementEntry[]}} page */
function createStatementTable({operations}) {
  return createTable(operations, 'There are no operations.', [
    {title: 'Time (UTC)', getCell: (entry) => formatTime(entry.recorded_at)},
    {title: 'Store', getCell: (entry) => String(entry.store)},
    {title: 'Till', getCell: (entry) => entry.till},
    {title: 'Sequence', getCell: (entry) => String(entry.sequence)},
    {title: 'Type', getCell: (entry) => entry.type.replaceAll('_', ' ')},
    {title: 'Reference', getCell: (entry) => entry.reference ?? ''},
    {title: 'Points', getCell: (entry) => (entry.change > 0 ? '+' : '') + formatNumber(entry.change), isNumber: true},
  ]);
}

/** @param {{lagging_stores: number[], retained_since: ?string}} page */
function listStatementNotes({lagging_stores: laggingStores, retained_since: retainedSince}) {
  return [
    ...(laggingStores.length === 0 ? [] : [`Stores whose latest operations may be missing: ${laggingStores.length}.`]),
    ...(retainedSince === null ? [] : [`Operations up to ${formatTime(retainedSince)} UTC may have been pruned.`]),
  ];
}
