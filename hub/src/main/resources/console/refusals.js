// Refused sales by store and by item, and the stock records that need a recount.

import {sendRequest} from './api.js';
import {
  addSubmitListener,
  createButton,
  createElement,
  createTable,
  formatDuration,
  formatNumber,
  formatPercent,
  formatQuantity,
  getInput,
  sumRows,
} from './dom.js';
import {ITEM_COLUMNS} from './items.js';
import {setContent} from './patch.js';

/**
 * @typedef {{store: number, age_ms: number, sale_count: ?number, refused_counts: Record<string, number>,
 *     cut_coverage: ?number}} StoreRefusals
 * @typedef {{sku: string, name: string, refused_count: number, store_count: number}} ItemRefusals
 * @typedef {{store: number, sku: string, name: string, unit: string, stock: number, found: number}} Recount
 */

/** As often as stores send their figures. */
const REFRESH_INTERVAL_MS = 10_000;
const MAX_CURRENT_AGE_MS = 3 * REFRESH_INTERVAL_MS;

/** @type {Record<string, string>} */
let filter = {};
let nextRefreshTimeMs = 0;

/** @type {() => void} */
let requestRefresh;

/** @param {() => void} refresh */
export function initializeRefusals(refresh) {
  requestRefresh = refresh;
  addSubmitListener('refusal-form', ({store}) => selectStore(store));
}

/** @param {string} store empty for all stores */
function selectStore(store) {
  filter = store === '' ? {} : {store};
  getInput('refusal-store').value = store;
  nextRefreshTimeMs = 0;
  requestRefresh();
}

/** @param {import('./api.js').LedgerReader} reader */
export async function refreshRefusals(reader) {
  if (performance.now() < nextRefreshTimeMs) {
    return;
  }
  const requestedFilter = filter;
  /** @type {import('./api.js').Store[]} */
  const ledgerStores = [];
  const [{stores, items}, recountPage] = await Promise.all([
    sendRequest('GET', `/v1/refusals?${new URLSearchParams(filter)}`),
    reader.read('/v1/recounts', filter),
    reader.readPages('/v1/stores', '0', (page) => ledgerStores.push(...page.stores)),
  ]);
  if (requestedFilter !== filter) {
    return;
  }
  nextRefreshTimeMs = performance.now() + REFRESH_INTERVAL_MS;
  const selectedStores = ledgerStores.filter(({store}) => filter.store === undefined || store === Number(filter.store));
  if (filter.store !== undefined && selectedStores.length === 0) {
    for (const id of ['refusal-table', 'refused-item-table', 'recount-table']) {
      setContent(id, createElement('p', 'error', `Store ${filter.store} is not a store of this chain.`));
    }
    return;
  }
  const reportingStores = new Set(/** @type {StoreRefusals[]} */ (stores).map(({store}) => store));
  const unknownRows = selectedStores
    .filter(({store, is_retired: isRetired}) => !isRetired && !reportingStores.has(store))
    .map(({store}) => ({store, age_ms: 0, sale_count: null, refused_counts: {}, cut_coverage: null}));
  renderStores([...unknownRows, ...stores]);
  renderItems(items, unknownRows.length > 0);
  renderRecounts(recountPage);
}

/** @param {StoreRefusals} store */
function getRefusedShare(store) {
  return sumRows(Object.values(store.refused_counts), (count) => count) / Math.max(1, store.sale_count ?? 0);
}

/**
 * Returns the share of sales that the store has refused or would refuse in a cut, whichever is larger. An unknown
 * coverage may be the worst, unless the store has had no sale.
 * @param {StoreRefusals} store
 */
function getWorstShare(store) {
  return Math.max(getRefusedShare(store), 1 - (store.cut_coverage ?? (store.sale_count === 0 ? 1 : 0)));
}

/** @param {StoreRefusals} store */
function describeCauses(store) {
  const causes = Object.entries(store.refused_counts)
    .filter(([, count]) => count > 0)
    .map(([cause, count]) => `${formatNumber(count)} ${cause.replace('_', ' ')}`);
  const age = store.age_ms > MAX_CURRENT_AGE_MS ? ` (as of ${formatDuration(store.age_ms)} ago)` : '';
  return causes.join(', ') + age;
}

/** @param {StoreRefusals[]} stores */
function renderStores(stores) {
  stores.sort((first, second) => getWorstShare(second) - getWorstShare(first));
  /** @type {import('./dom.js').Column<StoreRefusals>[]} */
  const columns = [
    {title: 'Store', getCell: ({store}) => createButton(String(store), () => selectStore(String(store)))},
    {
      title: 'Cut coverage',
      getCell: (store) => (store.cut_coverage === null ? 'unknown' : formatPercent(store.cut_coverage)),
      isNumber: true,
    },
    {title: 'Sales', getCell: (store) => store.sale_count ?? 'unknown', isNumber: true},
    {
      title: 'Refused',
      getCell: (store) => (store.sale_count === null ? 'unknown' : formatPercent(getRefusedShare(store))),
      isNumber: true,
    },
    {title: 'Causes', getCell: describeCauses},
  ];
  setContent(
    'refusal-table',
    createTable(stores, 'No store has sent figures.', columns, ({store}) => store),
  );
}

/** @param {ItemRefusals[]} items @param {boolean} isIncomplete whether the hubs lack the figures of a store */
function renderItems(items, isIncomplete) {
  /** @type {import('./dom.js').Column<ItemRefusals>[]} */
  const columns = [
    ...ITEM_COLUMNS,
    {title: 'Refused sales', getCell: (item) => item.refused_count, isNumber: true},
    {title: 'Stores', getCell: (item) => item.store_count, isNumber: true},
  ];
  setContent(
    'refused-item-table',
    createTable(
      items,
      isIncomplete ? 'No refusal is known, but figures are missing.' : 'No item was refused.',
      columns,
      (item) => item.sku,
    ),
  );
}

/** @param {{recounts: Recount[], next: ?string}} page */
function renderRecounts({recounts, next}) {
  /** @type {import('./dom.js').Column<Recount>[]} */
  const columns = [
    {title: 'Store', getCell: (row) => String(row.store)},
    ...ITEM_COLUMNS,
    {title: 'Record', getCell: (row) => formatQuantity(row.stock, row.unit), isNumber: true},
    {title: 'Found', getCell: (row) => formatQuantity(row.found, row.unit), isNumber: true},
  ];
  setContent(
    'recount-table',
    createTable(recounts, 'No record is known to be wrong.', columns, (row) => `${row.store} ${row.sku}`),
    ...(next === null ? [] : [createElement('p', 'note', 'There are more records. Select a store to see its own.')]),
  );
}
