// The look-ups of an account and of an operation.

import {describeError} from './api.js';
import {addSubmitListener, createElement, createFigures, createTable, formatTime, setContent} from './dom.js';

/** @typedef {{sku: string, quantity: number, unit_price?: number}} Line */

const OMITTED_FIELDS = ['store', 'till', 'sequence', 'lines', 'recorded_at', 'complete_through', 'pruned_through'];

/** @param {() => import('./api.js').LedgerReader} getReader */
export function initializeLookups(getReader) {
  addSubmitListener('account-form', ({account}) =>
    showResult('account', getReader(), `/v1/accounts/${account}`, describeAccount),
  );
  addSubmitListener('operation-form', ({store, till, sequence}) =>
    showResult(
      'operation',
      getReader(),
      `/v1/stores/${store}/operations/${encodeURIComponent(till)}/${sequence}`,
      describeOperation,
    ),
  );
}

/**
 * @param {string} id @param {import('./api.js').LedgerReader} reader @param {string} path
 * @param {(document: any) => Node[]} describeDocument
 */
async function showResult(id, reader, path, describeDocument) {
  try {
    const warning = reader.isStale ? [createElement('p', 'error', 'This result may be out of date.')] : [];
    setContent(id, ...describeDocument(await reader.read(path)), ...warning);
  } catch (error) {
    setContent(id, createElement('p', 'error', describeError(error)));
  }
}

/** @param {{account: string, balance: number, debt: number, held: number}} account */
function describeAccount(account) {
  const figures = {Account: account.account, Balance: account.balance, Debt: account.debt, Held: account.held};
  return [createElement('dl', 'figures', ...createFigures(figures))];
}

/** @param {{recorded_at: string, lines?: Line[]}} operation */
function describeOperation(operation) {
  const fields = Object.entries(operation)
    .filter(([name]) => !OMITTED_FIELDS.includes(name))
    .map(([name, value]) => [
      name.replaceAll('_', ' '),
      typeof value === 'object' ? JSON.stringify(value) : `${value}`,
    ]);
  const figures = {...Object.fromEntries(fields), 'time (UTC)': formatTime(operation.recorded_at)};
  return [
    createElement('dl', 'figures', ...createFigures(figures)),
    createElement(
      'div',
      'scroll',
      createTable(operation.lines ?? [], 'No lines.', [
        {title: 'SKU', getCell: (line) => line.sku},
        {title: 'Quantity', getCell: (line) => line.quantity, isNumber: true},
        {title: 'Unit price', getCell: (line) => line.unit_price ?? '', isNumber: true},
      ]),
    ),
  ];
}
