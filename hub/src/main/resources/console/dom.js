// Builds the page. Strings become text nodes and never markup, so user text cannot run.

/** @typedef {Node | string | number} Content */

/**
 * @template Row
 * @typedef {{title: string, getCell: (row: Row) => Content, isNumber?: boolean}} Column
 */

export const MAX_ROW_COUNT = 200;
const MAX_RANGE_COUNT = 12;

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/** @param {string} tag @param {string} className @param {...Content} children */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children.map((child) => (typeof child === 'number' ? formatNumber(child) : child)));
  return element;
}

/** @param {string} formId @param {(fields: Record<string, string>) => void} handleFields */
export function addSubmitListener(formId, handleFields) {
  const form = /** @type {HTMLFormElement} */ (getElement(formId));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    const inputs = [...form.querySelectorAll('input')];
    handleFields(Object.fromEntries(inputs.map((input) => [input.name, input.value])));
  });
}

/** @param {string} label @param {() => void} handleClick */
export function createButton(label, handleClick) {
  const button = createElement('button', '', label);
  button.onclick = handleClick;
  return button;
}

/** @param {string} state a mode, or the state of an external action, an operation or an account */
export function createBadge(state) {
  return createElement('span', `badge ${state}`, state.replace('_', ' '));
}

/** @param {number} value @param {number} max */
export function createProgress(value, max) {
  return Object.assign(document.createElement('progress'), {max: max || 1, value: max ? value : 1});
}

/**
 * Returns a count that is highlighted unless it is zero.
 * @param {number} count
 */
export function createWarningCount(count) {
  return createElement('span', count === 0 ? '' : 'attention', count);
}

/** @param {Record<string, Content>} figures */
export function createFigures(figures) {
  return Object.entries(figures).map(([label, value]) =>
    createElement('div', '', createElement('dt', '', label), createElement('dd', '', value)),
  );
}

/**
 * @template Row
 * @param {Row[]} rows @param {string} emptyText @param {Column<Row>[]} columns
 * @param {(row: Row) => string | number} [getKey] identifies a row across refreshes; required if it has a button
 * @param {{totalCount?: number, maxRowCount?: number}} [options] `totalCount` is the length of the list of which `rows` is a part
 */
export function createTable(
  rows,
  emptyText,
  columns,
  getKey = () => '',
  {totalCount = 0, maxRowCount = MAX_ROW_COUNT} = {},
) {
  if (rows.length === 0) {
    return createElement('p', 'note', emptyText);
  }
  /** @param {string} tag @param {Column<Row>} column @param {Content} content */
  const createCell = (tag, column, content) => {
    const cell = createElement(tag, column.isNumber ? 'number' : '', content);
    cell.dataset.title = column.title;
    return cell;
  };
  const header = createElement('tr', '', ...columns.map((column) => createCell('th', column, column.title)));
  const shownRows = rows.slice(0, maxRowCount).map((row) => {
    const element = createElement('tr', '', ...columns.map((column) => createCell('td', column, column.getCell(row))));
    element.dataset.key = String(getKey(row));
    return element;
  });
  const table = createElement(
    'table',
    '',
    createElement('thead', '', header),
    createElement('tbody', '', ...shownRows),
  );
  // A phone draws no scroll bar, so the count precedes the rows.
  const rowCount = Math.max(totalCount, rows.length);
  const prefix = shownRows.length < rowCount ? `Showing the first ${formatNumber(shownRows.length)} of ` : '';
  const caption = createElement('p', 'note row-count', `${prefix}${formatNumber(rowCount)} rows`);
  return createElement('div', '', ...(rowCount > 1 ? [caption] : []), table);
}

/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString('en-US');
}

/** @param {number} value */
export function formatCompact(value) {
  return value.toLocaleString('en-US', {notation: 'compact', maximumSignificantDigits: 3});
}

/** @param {string} isoTime */
export function formatTime(isoTime) {
  return isoTime.slice(0, 19).replace('T', ' ');
}

export function formatCurrentTime() {
  return `${formatTime(new Date().toISOString())} UTC`;
}

/** @param {number[]} numbers in ascending order */
export function formatRanges(numbers) {
  const firsts = numbers.filter((number, index) => numbers[index - 1] !== number - 1);
  const lasts = numbers.filter((number, index) => numbers[index + 1] !== number + 1);
  const ranges = firsts.map((first, index) => (first === lasts[index] ? `${first}` : `${first}–${lasts[index]}`));
  return ranges.slice(0, MAX_RANGE_COUNT).join(', ') + (ranges.length > MAX_RANGE_COUNT ? ', …' : '');
}

/** @param {number} ratio */
export function formatPercent(ratio) {
  return ratio.toLocaleString('en-US', {style: 'percent', minimumFractionDigits: 1});
}

/** @param {number} quantity @param {string | undefined} unit an item's `unit`, if it is known */
export function formatQuantity(quantity, unit) {
  const suffix = {gram: ' g', each: Math.abs(quantity) === 1 ? ' unit' : ' units'}[unit ?? ''];
  return formatNumber(quantity) + (suffix ?? '');
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = Math.floor(durationMs / 1000);
  const minutes = Math.floor(seconds / 60);
  if (minutes >= 60) {
    return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  }
  return minutes > 0 ? `${minutes} min ${seconds % 60} s` : `${seconds} s`;
}

/** @template Row @param {Row[]} rows @param {(row: Row) => number} getValue */
export function sumRows(rows, getValue) {
  return rows.reduce((sum, row) => sum + getValue(row), 0);
}
