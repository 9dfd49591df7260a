// The items that partitioned stores could oversell. A storm can put the whole catalog at risk, so a ranking may take several refreshes.

import {MAX_ROW_COUNT, createElement, createTable, formatCurrentTime, formatQuantity} from './dom.js';
import {ITEM_COLUMNS} from './items.js';
import {setContent} from './patch.js';

/** @typedef {import('./api.js').Item & {at_risk: number}} OvercommittedItem */
/** @typedef {{largest: OvercommittedItem[], itemCount: number}} Ranking */
/** @typedef {{next: ?string, rankingByUnit: Map<string, Ranking>, startTime: string, refreshCount: number}} Scan */

const PAGE_ITEM_COUNT = 1000;
const MAX_PAGES_PER_REFRESH = 10;

/** Grams and units are not comparable, so each has its own ranking. */
const TITLE_BY_UNIT = {each: 'Sold by the unit', gram: 'Sold by weight'};

/** @type {import('./dom.js').Column<OvercommittedItem>[]} */
const COLUMNS = [
  ...ITEM_COLUMNS,
  {title: 'On hand', getCell: (item) => formatQuantity(item.on_hand, item.unit), isNumber: true},
  {title: 'Held', getCell: (item) => formatQuantity(item.held, item.unit), isNumber: true},
  {title: 'At risk', getCell: (item) => formatQuantity(item.at_risk, item.unit), isNumber: true},
];

let scan = createScan();

/** Whether the page shows a complete ranking with items, which a partial one must not replace. */
let hasRanking = false;

/** @returns {Scan} */
function createScan() {
  return {next: '0', rankingByUnit: new Map(), startTime: '', refreshCount: 0};
}

/** @param {import('./api.js').LedgerReader} reader */
export async function refreshStockAtRisk(reader) {
  scan.startTime ||= formatCurrentTime();
  scan.refreshCount++;
  for (let pageCount = 0; pageCount < MAX_PAGES_PER_REFRESH && scan.next !== null; pageCount++) {
    const page = await reader.read('/v1/overcommitted-items', {after: scan.next, limit: String(PAGE_ITEM_COUNT)});
    addItems(page.items);
    scan.next = page.next;
  }
  if (scan.next === null) {
    renderScan(scan.refreshCount > 1 ? `The figures are from ${scan.startTime} or later.` : '');
    hasRanking = scan.rankingByUnit.size > 0;
    scan = createScan();
  } else if (!hasRanking) {
    renderScan('More items are at risk. The ranking is incomplete until they have been read.');
  }
}

/** @param {OvercommittedItem[]} items */
function addItems(items) {
  for (const [unit, unitItems] of Map.groupBy(items, (item) => item.unit)) {
    const {largest, itemCount} = scan.rankingByUnit.get(unit) ?? {largest: [], itemCount: 0};
    scan.rankingByUnit.set(unit, {
      largest: [...largest, ...unitItems]
        .sort((first, second) => second.at_risk - first.at_risk)
        .slice(0, MAX_ROW_COUNT),
      itemCount: itemCount + unitItems.length,
    });
  }
}

/** @param {string} warning */
function renderScan(warning) {
  const sections = Object.entries(TITLE_BY_UNIT).flatMap(([unit, title]) => {
    const ranking = scan.rankingByUnit.get(unit);
    if (ranking === undefined) {
      return [];
    }
    const table = createTable(ranking.largest, '', COLUMNS, (item) => item.sku, {totalCount: ranking.itemCount});
    const section = createElement('div', '', createElement('h3', '', title), createElement('div', 'scroll', table));
    section.dataset.key = unit;
    return [section];
  });
  setContent(
    'risk-table',
    ...(warning === '' ? [] : [createElement('p', 'error', warning)]),
    ...(sections.length === 0 ? [createElement('p', 'note', 'Every slice is backed by stock.')] : sections),
  );
}
