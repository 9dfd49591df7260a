// The grid of all stores, and the table of their contact and backlog.

import {sendRequest} from './api.js';
import {
  createBadge,
  createElement,
  createProgress,
  createTable,
  createWarningCount,
  formatCompact,
  formatDuration,
  formatRanges,
  getElement,
  getInput,
  sumRows,
} from './dom.js';
import {setContent} from './patch.js';

/** @typedef {import('./api.js').Store & {link?: import('./api.js').Link}} StoreRow */

const MODE_ORDER = ['recovery', 'partitioned', 'connected', 'retired'];
const MAX_LARGE_CELL_COUNT = 150;
const CONTACT_TIMEOUT_MS = 3000;

const POSITIONS_PER_GENERATION = 1e12;

/** One part of a backlog may take this long over a slow link. */
const STAGING_TIMEOUT_MS = 30_000;

/** A connected store with a larger backlog is still uploading the history of a cut. */
const MAX_STEADY_BACKLOG = 1000;

/**
 * The largest backlog of each recovering store, against which its progress is drawn.
 * @type {Map<number, number>}
 */
const peakBacklogByStore = new Map();

/** @type {StoreRow[]} */
let stores = [];

export function initializeStores() {
  getElement('store-mode').addEventListener('input', renderTable);
  getElement('store-number').addEventListener('input', renderTable);
  getElement('store-grid').addEventListener('click', (event) => {
    getInput('store-mode').value = '';
    getInput('store-number').value = /** @type {HTMLElement} */ (event.target).dataset.store ?? '';
    renderTable();
  });
}

/**
 * Returns the totals for the top of the page.
 * @param {import('./api.js').LedgerReader} reader
 */
export async function refreshStores(reader) {
  // Only the shard leaders know the time since contact, and a stale read means that one is out of reach.
  /** @type {[{links: import('./api.js').Link[]}, import('./api.js').Store[]]} */
  const [{links}, ledgerStores] = await Promise.all([
    reader.isStale ? {links: []} : sendRequest('GET', '/v1/links'),
    reader.listStores(),
  ]);
  const linkByStore = new Map(links.map((link) => [link.store, link]));
  stores = ledgerStores.map((store) => {
    const link = linkByStore.get(store.store);
    return {...store, link, mode: getDisplayedMode(store, link)};
  });
  updatePeakBacklogs();
  renderGrid();
  renderRanges();
  renderTable();
  return {
    Connected: countStores('connected'),
    'In recovery': countStores('recovery'),
    Partitioned: createWarningCount(countStores('partitioned')),
    'Events to merge': formatCompact(sumRows(stores, getMergeBacklog)),
    'Events to archive': `${stores.every(isArchiveBacklogKnown) ? '' : '≥ '}${formatCompact(sumRows(stores, getArchiveBacklog))}`,
  };
}

/**
 * The ledger calls a store partitioned until its whole backlog has arrived.
 * @param {import('./api.js').Store} store @param {import('./api.js').Link} [link]
 */
function getDisplayedMode(store, link) {
  if (store.is_retired) {
    return 'retired';
  }
  const isSendingBacklog = store.is_staging && link?.gateway_hub && link.silence_ms < STAGING_TIMEOUT_MS;
  return store.mode === 'partitioned' && isSendingBacklog ? 'recovery' : store.mode;
}

/** @param {string} mode */
function countStores(mode) {
  return stores.filter((store) => store.mode === mode).length;
}

/**
 * The end of the store's event log, as far as the hubs know it.
 * @param {StoreRow} store
 */
function getKnownPosition(store) {
  return Math.max(store.merged_position, store.archived_position, store.link?.reported_position ?? 0);
}

/** @param {StoreRow} store */
function getMergeBacklog(store) {
  return getKnownPosition(store) - store.merged_position;
}

/** @param {StoreRow} store */
function getArchiveBacklog(store) {
  // A repair moves the merged position to the start of a generation, which follows the complete history.
  const position = getKnownPosition(store);
  return store.is_archive_available && position % POSITIONS_PER_GENERATION !== 0
    ? position - store.archived_position
    : 0;
}

/** @param {StoreRow} store */
function isArchiveBacklogKnown(store) {
  return store.is_archive_available || getKnownPosition(store) === 0;
}

/** @param {StoreRow} store */
function describeArchiveBacklog(store) {
  return isArchiveBacklogKnown(store) ? describeBacklog(store, getArchiveBacklog(store)) : 'unknown';
}

/** @param {StoreRow} store */
function createRecoveryProgress(store) {
  const backlog = getMergeBacklog(store) + getArchiveBacklog(store);
  const peakBacklog = peakBacklogByStore.get(store.store);
  return peakBacklog === undefined ? '' : createProgress(peakBacklog - backlog, peakBacklog);
}

function updatePeakBacklogs() {
  for (const store of stores) {
    const isInContact = store.link?.gateway_hub && store.link.silence_ms < CONTACT_TIMEOUT_MS;
    const backlog = getMergeBacklog(store) + getArchiveBacklog(store);
    if (isInContact && (store.mode === 'recovery' || backlog > MAX_STEADY_BACKLOG)) {
      peakBacklogByStore.set(store.store, Math.max(backlog, peakBacklogByStore.get(store.store) ?? 0));
    } else {
      peakBacklogByStore.delete(store.store);
    }
  }
}

function renderGrid() {
  getElement('store-grid').classList.toggle('few', stores.length <= MAX_LARGE_CELL_COUNT);
  setContent(
    'store-grid',
    ...stores.map((store) => {
      const cell = createElement('div', store.mode);
      cell.dataset.store = String(store.store);
      cell.title = `Store ${store.store}: ${store.mode}`;
      return cell;
    }),
  );
}

/** Names the stores of each mode, because a square's number cannot be read from the grid. */
function renderRanges() {
  setContent(
    'store-ranges',
    ...['partitioned', 'recovery', 'connected'].flatMap((mode) => {
      const matching = stores.filter((store) => store.mode === mode);
      const silenceMs = Math.max(0, ...matching.map(getSilenceMs));
      const qualifier = matching.every((store) => store.link?.gateway_hub) ? '' : ' or longer';
      const silence =
        mode === 'partitioned' && silenceMs > 0 ? `, silent for up to ${formatDuration(silenceMs)}${qualifier}` : '';
      const ranges = formatRanges(matching.map((store) => store.store));
      return matching.length === 0 ? [] : [createElement('p', '', createBadge(mode), ` ${ranges}${silence}`)];
    }),
  );
}

/** @param {StoreRow} store */
function getSilenceMs(store) {
  return store.link?.silence_ms ?? 0;
}

/**
 * The hubs cannot know what a partitioned store has sold, so a 0 would mislead.
 * @param {StoreRow} store @param {number} eventCount
 */
function describeBacklog(store, eventCount) {
  return store.mode === 'partitioned' && eventCount === 0 ? 'unknown' : eventCount;
}

/** @param {StoreRow} store */
function formatContact({link}) {
  if (link === undefined) {
    return 'unknown';
  }
  return `${link.gateway_hub === null ? 'over ' : ''}${formatDuration(link.silence_ms)} ago`;
}

function renderTable() {
  const mode = getInput('store-mode').value;
  const number = getInput('store-number').value;
  const rows = stores
    .filter((store) => (mode === '' || store.mode === mode) && (number === '' || store.store === Number(number)))
    .sort(
      (first, second) =>
        MODE_ORDER.indexOf(first.mode) - MODE_ORDER.indexOf(second.mode) ||
        (first.mode === 'partitioned' ? getSilenceMs(second) - getSilenceMs(first) : 0) ||
        getArchiveBacklog(second) - getArchiveBacklog(first),
    );
  setContent(
    'store-table',
    createTable(rows, 'No store matches.', [
      {title: 'Store', getCell: (store) => String(store.store)},
      {title: 'Mode', getCell: (store) => createBadge(store.mode)},
      {title: 'Last contact', getCell: formatContact},
      {title: 'To merge', getCell: (store) => describeBacklog(store, getMergeBacklog(store)), isNumber: true},
      {title: 'To archive', getCell: describeArchiveBacklog, isNumber: true},
      {title: 'Unsettled', getCell: (store) => store.open_claim_count, isNumber: true},
      {title: 'Recovery', getCell: createRecoveryProgress},
    ]),
  );
}
