# Bugs

Each entry has a bug's symptom, cause and fix. A later redesign may have replaced the fix: see the
[design decisions](README.md). [Known issues](../docs/known-issues.md) lists the open bugs.

## Stock, counts and allocation

- [B1: counts and finds depended on report boundaries](bug-b1-stock-order.md)
- [B3: events that add no stock allowed finds of a flash sale](bug-b3-flash-sale-finds.md)
- [B4: a repeated stock import overwrote later deliveries and sales](bug-b4-repeated-stock-import.md)
- [B5: correcting a mistyped count destroyed unlocated stock](bug-b5-corrected-count.md)
- [B7: a find counted twice if another store was cut off](bug-b7-deferred-cancellation.md)
- [B8: adjustments were accepted but not applied at 2^61](bug-b8-saturated-balance.md)
- [B9: counting empty shelves repaid a backorder's debt](bug-b9-count-repays-debt.md)
- [A loss and a delivery in one report inflated the oversell limit](bug-backlog-inflates-oversell-limit.md)
- [C6: sales of a recalled item were not listed](bug-c6-unlisted-blocked-sales.md)
- [C7: a voided sale was accepted once its void had expired](bug-c7-expired-void.md)
- [A mistyped and corrected recount erased a debt](bug-corrected-recount-erases-debt.md)
- [A correction added back units that were never removed](bug-correction-adds-unapplied-decrease.md)
- [A correction left a part of an overrun without a compensation](bug-correction-counts-compensation-twice.md)
- [A correction does not revise finds and overruns that were merged in between](bug-correction-ignores-merges.md)
- [An upward correction did not restore a cancelled find](bug-correction-keeps-cancelled-find.md)
- [A correction that stopped at zero distorted the revision of finds](bug-correction-stops-at-zero.md)
- [The retry of a refused count got 400](bug-count-replay-gets-400.md)
- [D1: a cut-off store refused its own goods](bug-d1-suppressed-passes.md)
- [D2: a prefetch's denial refused a covered redemption](bug-d2-prefetch-denial.md)
- [D3: sold-out markers gave wrong refusals](bug-d3-sold-out-markers.md)
- [D5: an accepted delivery was never booked](bug-d5-pending-line-of-known-item.md)
- [A find's deferred cancellation was never retried](bug-deferred-find-is-never-cancelled.md)
- [A delayed first report hid the sales of a blocked item](bug-delayed-report-hides-blocked-sale.md)
- [A salvage lost the units of a void that followed a count](bug-derived-void-precedes-count.md)
- [A decrease that skipped its recalls let connected stores oversell](bug-early-decrease-oversells.md)
- [K11: three limits of a flash sale](bug-k11-flash-sales.md)
- [Sales that a late clock stamped counted twice after a rollback (partly fixed)](bug-late-clock-counts-twice.md)
- [A waiting correction hides an overrun that a later report completes](bug-late-report-hides-overrun.md)
- [A lower recount raised the balance](bug-lower-recount-raises-balance.md)
- [A stock row that its store had missed still doubled stock, and the audit passed](bug-missed-stock-row-doubles-unnamed.md)
- [A mistyped delivery and a count hide an overrun](bug-mistyped-delivery-hides-overrun.md)
- [N17: a correction after another store's count created stock](bug-n17-correction-creates-stock.md)
- [N20: counts and rows that added no stock allowed finds of a flash sale](bug-n20-neutral-count-allows-finds.md)
- [N21: correcting a count in a cut emptied the slice](bug-n21-correction-empties-slice.md)
- [N26: a mistyped return blocked the refund of a later sale](bug-n26-mistyped-early-return.md)
- [N3: a voided sale took another store's compensation](bug-n3-compensation-of-voided-sale.md)
- [N48: corrected count keeps oversell limit](bug-n48-corrected-count-keeps-oversell-limit.md)
- [N49: void after flap hides blocked sale](bug-n49-void-after-flap-hides-blocked-sale.md)
- [N5: a negative record was not listed when unlocated stock ended](bug-n5-unlisted-negative-record.md)
- [N50: corrected count erases debt](bug-n50-corrected-count-erases-debt.md)
- [N51: clock jump breaks correction](bug-n51-clock-jump-breaks-correction.md)
- [N52: finds reuse unlocated](bug-n52-finds-reuse-unlocated.md)
- [N54: voided sale listed as blocked](bug-n54-voided-sale-listed-as-blocked.md)
- [N62: a correct count in a cut lost stock](bug-n62-count-withholds-without-compensation.md)
- [N63: a recall took a delivery that the shard had not seen](bug-n63-recall-takes-new-delivery.md)
- [N72: `held_elsewhere` for a quantity that the chain lacks](bug-n72-late-marker.md)
- [After a restore, a new overrun takes a lost compensation's id](bug-new-overrun-takes-lost-id.md)
- [With one shard down, a sale with goods in hand booked standby units as found](bug-outage-finds-standby-units.md)
- [A sale that overtook a recall left a lender without its own goods](bug-sale-overtakes-recall.md)
- [A restore dropped an open store's row of 0](bug-skipped-zero-row-keeps-stock.md)
- [An earlier borrow's denial refused a sale that followed a delivery](bug-stale-denial.md)
- [A suspension refused sales that the healthy shard could serve](bug-suspension-refuses-borrowable-sales.md)
- [Two stores' corrections created stock](bug-two-corrections-create-stock.md)
- [Two corrected counts in one cut inflated the oversell limit](bug-two-corrections-inflate-oversell-limit.md)
- [The correction of a count that equalled its record kept a find](bug-unchanged-count-is-forgotten.md)
- [The audit missed a find whose effect depended on the order of a resync](bug-undecided-find.md)
- [A count's waiting decrease hid another store's overrun](bug-waiting-decrease-hides-overrun.md)
- [An undo that a count absorbs lowers a compensation](bug-absorbed-undo-lowers-compensation.md)
- [A sale in hand or a connected sale gets a backorder](bug-backorder-without-waiting-customer.md)
- [A blocked item refuses a store's write-off of its own goods](bug-blocked-item-refuses-write-off.md)
- [The feed labels a cancelled find as a count](bug-cancelled-find-labelled-count.md)
- [An item's count history stalls its shard](bug-count-history-stalls-shard.md)
- [Each find renews the found limit](bug-finds-renew-their-limit.md)
- [A store's fast clock moves every later adjustment](bug-future-count-stamp.md)
- [A stock import in a cut stalled the healed store](bug-import-in-cut-stalls-store.md)
- [The reserve keeps refunded units, and frees awaited ones](bug-reserve-keeps-wrong-units.md)
- [A reversal skips its recall, or is refused](bug-reversal-skips-recall.md)
- [A seller's count resells promised goods, and the holder's deducts them twice](bug-seller-count-resells-goods.md)
- [A store's slow clock doubles an adjustment](bug-slow-clock-doubles-adjustment.md)
- [An undo backorders the covered sales of a cut](bug-undo-backorders-covered-cut.md)
- [A corrected gain raised the found limit](bug-correction-raises-found-limit.md)
- [Repeated counts exhausted a store's heap](bug-counts-exhaust-store-heap.md)
- [An exported row deducts its orders twice](bug-exported-row-deducts-orders-twice.md)
- [A rebooking doubles a counted line](bug-rebooking-doubles-counted-line.md)
- [Units that outlast a stocktake are in no list](bug-stocktake-keeps-unlocated-stock.md)
- [Write-offs take other stores' goods](bug-write-offs-take-other-stores-goods.md)
- [Counts freed or hid units, so connected stores oversold](bug-counts-err-high.md)
- [Missing ordered goods count as drawn from unlocated stock](bug-missing-ordered-goods-draw-unlocated-stock.md)
- [A store cannot transfer the goods that another has sold](bug-transfer-of-sold-goods-is-refused.md)
- [A cut's count hid its overrun of unlocated stock](bug-count-in-cut-hides-overrun.md)
- [A repeated sale loses its flag](bug-repeated-sale-loses-flag.md)
- [An undo's replay meets a stale state](bug-undo-replay-meets-stale-state.md)
- [Trims kept an overloaded shard overloaded](bug-trims-keep-shard-overloaded.md)
- [An undo compensates an overrun that had ended](bug-undo-compensates-ended-overrun.md)

## Points and gift cards

- [C1: an unchecked refund created money](bug-c1-unchecked-refund.md)
- [C2: any till read a customer's gift-card code](bug-c2-gift-card-code-reads.md)
- [D4: members could not redeem their points](bug-d4-unredeemable-points.md)
- [A gift card whose issue a cut interrupted had no slice](bug-interrupted-issue-has-no-slice.md)
- [A delayed discard dropped the pending line of a later delivery](bug-late-discard-drops-later-delivery.md)
- [N1: reversed points stayed spendable](bug-n1-reversed-points.md)
- [N2: the refund of a roaming redemption was not spendable in a cut](bug-n2-refund-of-merged-overdraft.md)
- [A recall took a refund that the shard had not seen](bug-recall-takes-refund.md)
- [A refund in the first seconds of a cut left the slice](bug-refund-within-lease.md)
- [A lease suspension refuses a gift card on a slow link](bug-suspension-refuses-card-on-slow-link.md)
- [A blocked card or account still paid](bug-blocked-balance-still-pays.md)
- [Two preprinted codes name one card (open)](bug-distinct-codes-share-card.md)
- [The history showed each card's PIN](bug-history-shows-card-pin.md)
- [A node's own retry overrode a later write, and dropped its token's scope](bug-late-retry-overrides-later-write.md)
- [A declined payment repeated a member's compensation](bug-void-repeats-points-compensation.md)
- [A prefetch before a storm withheld a member's points](bug-prefetch-strands-points.md)
- [A release that named a card twice halted a store](bug-repeated-card-release-halts-store.md)

## Sessions, leases and links

- [A store's new leader refused sales that a suspended session could serve](bug-election-forgets-suspension.md)
- [On a slow link, an election partitions the store](bug-election-partitions-slow-store.md)
- [H1: a store on a slow link never reconnects](bug-h1-directive-livelock.md)
- [An item's `PUT` answered before the stores had its slices](bug-item-write-precedes-pass.md)
- [K15: a simulated throttle outlasted its fault](bug-k15-throttle-outlasts-fault.md)
- [K9: a store on a link of 32 kbit/s never reconnected](bug-k9-slow-link.md)
- [K9: repeated fences starved backlogs and imports](bug-k9-starved-backlogs.md)
- [N13: one store's cut kept every store of a resync paused](bug-n13-cut-store-pauses-others.md)
- [N41: lost fetches delay the history after a flapping link](bug-n41-lost-fetches-double-timeout.md)
- [N64: with one shard down, a store refuses its own slice as `partitioned`](bug-n64-partitioned-cause-of-live-shard.md)
- [The changelog's wait for a cut-off store's stock import did not wait](bug-propagation-ignores-cut-off-import.md)
- [`/v1/propagation` returned before a due pass's grants had arrived](bug-propagation-precedes-pass-directives.md)
- [A stall after a prefetch ended a healthy lease](bug-stall-after-prefetch.md)
- [Gift cards could cut a store off for good](bug-gift-cards-cut-store-off.md)
- [Pickups in a cut delayed the merge](bug-pickups-in-cut-delay-merge.md)
- [Stores that were never cut off lost their leases](bug-uncut-stores-lose-leases.md)

## Replication and disks

- [A row of 0 deducted a retired store's late sales twice](bug-cleared-record-deducts-late-sales.md)
- [A node does not rejoin from its only running peer's damaged snapshot](bug-damaged-only-peer.md)
- [E3: a follower that needed a snapshot never rejoined](bug-e3-snapshot-download-never-finishes.md)
- [E4: a truncated, deleted or unopenable event file was never repaired](bug-e4-missing-event-file.md)
- [E5: a formatted replacement elected a lagging node](bug-e5-formatted-replacement.md)
- [E7: a power loss during a refill left a store without a quorum](bug-e7-refill-start-term.md)
- [F1: A paused leader sent charges twice](bug-f1-paused-leader.md)
- [F2: A handover discarded the results of charges](bug-f2-handover.md)
- [H2: a transfer never finishes on a slow link](bug-h2-transfer-timeouts.md)
- [N12: a resync dropped pending signups and gift-card issues](bug-n12-restart-drops-decisions.md)
- [N39: an unreadable sector after the last snapshot was repaired forever](bug-n39-unreadable-tail.md)
- [N40: damage that both peers had blocked a node's replacement](bug-n40-inherited-damage.md)
- [N47: new store makes refusal not final](bug-n47-new-store-makes-refusal-not-final.md)
- [N79: `host promote` accepted a survivor that could not serve](bug-n79-promote-accepts-damaged-state.md)
- [A peer's lost disk stopped a moving shard](bug-peer-loss-stops-moving-shard.md)

## History and the archive

- [A valid refund was listed as an excess return after a prune](bug-checked-refund-listed-after-prune.md)
- [The console reported a pruned sale as never accepted](bug-console-denies-pruned-sale.md)
- [A pruned block lost its request hashes when it was cut](bug-cut-pruned-block-loses-hashes.md)
- [E1: one flipped bit replaced both intact copies](bug-e1-checksum-of-damaged-bytes.md)
- [E2: a hub from an old copy was ready without the archive](bug-e2-old-copy-ready-without-archive.md)
- [An unblock in the first seconds of a cut hid the sales of a blocked item](bug-early-unblock-hides-sales.md)
- [K13: a late unblock, and what stolen credentials allow](bug-k13-late-unblock-and-stolen-credentials.md)
- [N4: an unblock hid the sales of a blocked item](bug-n4-unblock-hides-sales.md)
- [A prune deleted sales within the retention period](bug-prune-deletes-recent-sales.md)
- [A repair's scan skipped a block that ended with a late clock](bug-scan-skips-block-after-clock-step.md)
- [A slow upload of history was taken for a stalled gateway](bug-slow-upload-taken-for-stall.md)
- [One cut-off store blocked the whole chain's prune](bug-cut-store-blocks-prune.md)
- [A fast clock at one hub pruned recent history](bug-fast-hub-clock-prunes-recent-history.md)
- [Pickups of large orders made the discrepancies unreadable](bug-large-orders-block-discrepancies.md)
- [An abandoned order stopped the prune for good](bug-open-order-stops-prune.md)
- [The feed and each salvage step decoded a store's whole history](bug-searches-decode-history.md)

## The feed, the outbox and the audit

- [One store's deferred charges blocked those of every other store](bug-deferred-charges-block-other-stores.md)
- [A deferred retry outlived its idempotency key](bug-deferred-retry-expires-key.md)
- [An election dropped the `Retry-After` of a failed action](bug-election-drops-retry-after-of-failed-action.md)
- [F3: The HTTP client lost or repeated charges](bug-f3-http-client.md)
- [F5: a resync leaves unsent charges in doubt](bug-f5-queued-charges-in-doubt.md)
- [F6: Restored hubs reused ids](bug-f6-reused-ids.md)
- [F7: A returning leader ignored Retry-After](bug-f7-retry-after.md)
- [A high store number made the feed's cursor too long for a URL](bug-feed-cursor-high-store-number.md)
- [A complete feed lacked a gift card that the balances included](bug-feed-omits-decided-issue.md)
- [Failed exports stayed open, and named the wrong cause](bug-failed-exports-stay-open.md)
- [A cursor that was narrowed to all stores kept the hub's entries](bug-narrowed-cursor-repeats-hub-entries.md)
- [I1: the feed and the discrepancies claimed to be complete](bug-i1-incomplete-last-page.md)
- [I2: pruned operations were skipped without notice](bug-i2-unreported-prune.md)
- [I4: the lookup of a late void answered 404](bug-i4-late-void-lookup.md)
- [I5: stale reads needed a quorum](bug-i5-stale-reads-without-quorum.md)
- [K12: excess returns dropped out of their list](bug-k12-unlisted-returns.md)
- [K7: the audit passed while something was unverified](bug-k7-audit-exit-code.md)
- [K8: A repeated retry sent an action twice](bug-k8-repeated-retry.md)
- [A malformed header hid a 200](bug-malformed-header-hides-200.md)
- [N22: the repair of diverged hubs keeps wrong states of charges](bug-n22-diverged-actions.md)
- [N27: a 200 with unusual headers was not `done`](bug-n27-unusual-headers.md)
- [N34: the upgrade changed operations' feed ids](bug-n34-feed-ids-changed.md)
- [N55: in doubt says not sent](bug-n55-in-doubt-says-not-sent.md)
- [N59: a rewound feed answers 503](bug-n59-rewound-feed-gets-503.md)
- [N6: an import dropped the rows above the header](bug-n6-rows-above-header.md)
- [N65: a charge under a reused sequence never ran](bug-n65-reused-sequence-drops-charge.md)
- [N69: two counts shared a feed id](bug-n69-counts-share-feed-id.md)
- [N8: a new supplier URL reset the deduplication window](bug-n8-deduplication-window-reset.md)
- [A paused follower extended a lease from a stale notice](bug-stale-lease-notice.md)
- [The connector ignored a new certificate authority](bug-connector-ignores-new-authority.md)
- [Another chain's cursor skipped operations](bug-foreign-cursor-skips-operations.md)
- [A refilling hub stalled the feed](bug-refilling-hub-stalls-feed.md)
- [A proxy's refusal of the tunnel put a charge in doubt](bug-refused-tunnel-puts-charge-in-doubt.md)
- [A statement's next page could pass an unmerged entry](bug-statement-page-passes-unmerged-entry.md)
- [A filter of the external actions scanned all of them](bug-action-filter-scans-history.md)
- [The outbox forgot a `Retry-After`, and could overlook a new action](bug-outbox-forgets-retry-after.md)
- [One sale under a slow store clock failed the audit, and blocked prunes](bug-slow-clock-fails-audit.md)
- [The audit passes when an overrun is booked as shortfall](bug-audit-trusts-shortfall.md)

## Backup and restore

- [A backlog that was summed before a restore lacked its unsettled debits](bug-summary-precedes-restore.md)
- [A resync repeated or lost the revision of a backed-up find](bug-backup-between-find-and-correction.md)
- [A correction after a resync ignored a resynced find](bug-correction-ignores-resynced-find.md)
- [A correction restored a debt that a delivery had repaid](bug-correction-restores-repaid-debt.md)
- [A repeated correction revised another store's omitted stock row](bug-correction-revises-omitted-row.md)
- [G15: restored hubs made a store refuse its own goods](bug-g15-recovery-against-restored-hubs.md)
- [G6: the restore runbook applied changes in the wrong order](bug-g6-restore-order.md)
- [A move of the hubs clears the items that a salvage marked as uncertain](bug-hub-move-clears-uncertain-items.md)
- [K6: restored hubs accepted items and signups before their resync](bug-k6-writes-before-resync.md)
- [Partly open: a move of the hubs was taken for a restore](bug-move-is-taken-for-restore.md)
- [Open: a move of the hubs can rewind a feed cursor](bug-move-rewinds-feed-cursor.md)
- [After a move of the hubs, a new compensation's notice is in doubt](bug-moved-hubs-doubt-new-notice.md)
- [N11: a resync of some stores compensated overruns that did not exist](bug-n11-partial-resync-compensates.md)
- [N14: a restore from before a resync made a store refuse voids](bug-n14-voids-refused-after-restore.md)
- [N16: one stopped store made a resync repair nothing](bug-n16-stopped-store-blocks-resync.md)
- [N23: a restore from a backup of 0.2.0 reused action ids](bug-n23-old-backup-reuses-ids.md)
- [N42: a retirement after a failed resync reported success](bug-n42-retire-after-failed-resync.md)
- [N43: resync changes counted balance](bug-n43-resync-changes-counted-balance.md)
- [N44: partial resync omits new store](bug-n44-partial-resync-omits-new-store.md)
- [N45: moved hubs defer compensation](bug-n45-moved-hubs-defer-compensation.md)
- [N53: recount after movements hides loss](bug-n53-recount-after-movements-hides-loss.md)
- [N73: a restore lost the sales that a salvage had merged after the backup](bug-n73-restore-loses-salvaged-sales.md)
- [N78: a restore swaps the keys of two charges under a reused sequence](bug-n78-restore-swaps-charge-keys.md)
- [A resync repeated decisions that depended on an omitted stock row](bug-omitted-row-repeats-decisions.md)
- [A signup that was pending during a restore duplicated a lost one](bug-pending-signup-after-restore.md)
- [A repeated stock row's adjustment got a second feed id](bug-repeated-row-changes-feed-id.md)
- [A repeated import row met a balance without the other stores' operations](bug-repeated-row-ignores-other-stores.md)
- [A restore from shard backups on both sides of a prune](bug-restore-across-prune.md)
- [The disaster simulation fails after a restore from backups of two branches](bug-restore-across-restore.md)
- [A restore silently lost the salvaged operations of a retired store](bug-restore-forgets-retired-salvage.md)
- [A restore reordered an adjustment and a count](bug-restore-reorders-adjustment.md)
- [A restore repeats the revision of a cleared record under a new feed id](bug-restore-repeats-row-revision.md)
- [A gap cannot be booked again after a restore](bug-restored-gap-cannot-be-booked.md)
- [A resync cancelled a find that the lost ledger had kept](bug-resync-cancels-kept-find.md)
- [A resync reset the refusal statistics](bug-resync-erases-refusal-statistics.md)
- [A resync repeated a decision for a count that met another record](bug-resync-repeats-obsolete-decision.md)
- [A retirement before the resync blocked the chain's repair](bug-retire-precedes-resync.md)
- [A retired store stopped the resync of the whole chain](bug-retired-store-blocks-resync.md)
- [A move of the hubs after the upgrade refused all signups](bug-second-move-refuses-signups.md)
- [A restore lost the revision of a partitioned store's find](bug-undelivered-find-revision-across-restore.md)
- [The backup never resumed after an outage with a flapping hub](bug-backup-ends-after-flapping.md)
- [A busy node never uploaded its earlier administrative actions](bug-busy-node-starves-action-backup.md)
- [The first repository's create-if-absent was never checked](bug-first-repository-is-never-checked.md)
- [One hub without the repository stopped its shard's outputs](bug-leader-without-repository.md)
- [`verify` and the restore accepted an incomplete repository](bug-restore-accepts-incomplete-repository.md)
- [A restore read each object four times, one at a time](bug-restore-reads-serially.md)
- [A gift card paid twice after a restore or a rollback of the hubs](bug-restore-spends-gift-card-twice.md)
- [A sale restores a cancelled find](bug-sale-restores-cancelled-find.md)
- [A second restore of one copy took a lower incarnation](bug-second-restore-lowers-incarnation.md)
- [A slow repository starved charges, writes and the history's backup](bug-slow-repository-starves-outputs.md)
- [A stalled HTTPS upload never timed out](bug-stalled-s3-upload.md)
- [The systemd unit made the repository read-only](bug-unit-makes-repository-read-only.md)
- [After a restore, any absent store held back all compensations and gift cards](bug-absent-store-holds-back-restore.md)
- [A gift card paid before its issue was backed up](bug-card-pays-before-backup.md)
- [A repository's lost objects went unnoticed in two more cases](bug-lost-log-goes-unnoticed.md)
- [Rebuilding the only witness let a card pay twice](bug-rebuilt-witness-lets-card-pay-twice.md)
- [No hub served until a restore had read all history](bug-restore-waits-for-old-history.md)
- [Reverted hubs paid a supplier twice if no store reported within 8 s](bug-reverted-hubs-repeat-charge.md)
- [A hub host that had survived restored from the old repository](bug-surviving-host-restores-old-repository.md)
- [A change of the repository stranded the history that a restore had deferred](bug-repository-change-strands-old-history.md)
- [A connected sale got a backorder after a lost reconnection](bug-restore-backorders-connected-sale.md)
- [A restore compensated a transfer](bug-restore-compensates-transfer.md)
- [A repository's lost import went unnoticed](bug-lost-import-goes-unnoticed.md)
- [A transfer was compensated while a restore was unsettled](bug-transfer-after-restore-is-compensated.md)
- [A second restore repeated a compensation](bug-second-restore-forgets-awaited-store.md)

## Salvage, rebuild and retirement

- [The audit advises a rebuild for missing positions](bug-audit-advises-rebuild-for-missing-positions.md)
- [B6: a retired store's record could not be cleared](bug-b6-retired-store-record.md)
- [A deposed store leader could advise a salvage](bug-deposed-leader-advises-salvage.md)
- [E6: a salvage booked a request that never committed](bug-e6-uncommitted-request-salvaged.md)
- [E8: connection resets raised a false fork](bug-e8-false-fork.md)
- [A charge from the first seconds of a cut ran during the recovery](bug-early-charge-runs-during-recovery.md)
- [Open: `store retire --lost` lists merged operations as uncertain](bug-election-makes-merged-sales-uncertain.md)
- [F4: Rolled-back hubs sent a charge again](bug-f4-rollback.md)
- [`--from` refused a disk that could prove its chain](bug-from-refuses-own-disk.md)
- [G1: a backup younger than seven days lost sales](bug-g1-retention-from-seal.md)
- [G10: a salvage added a second signup of an account, and listed nothing](bug-g10-unlisted-duplicate-signup.md)
- [G11: a rollback lost a gift card, or funded two](bug-g11-gift-cards-after-rollback.md)
- [G12: a salvage deducted a recounted loss twice](bug-g12-recounted-loss.md)
- [G14: a wrong `--from` directory was merged, or ignored](bug-g14-wrong-salvage-directory.md)
- [G16: a rebuilt store accepted a request that it had refused](bug-g16-refusal-accepted-after-rebuild.md)
- [G17: a salvage erased the names of new items](bug-g17-erased-item-names.md)
- [G18: many till names prevent pruning](bug-g18-many-tills-prevent-pruning.md)
- [G2: a retirement lost acknowledged issues and deliveries](bug-g2-retirement-loses-operations.md)
- [G3: a repair dropped queued supplier charges](bug-g3-dropped-queued-charges.md)
- [G4: a repair fenced a store, and then could not finish](bug-g4-repair-cannot-finish.md)
- [G5: a repair freed slices that were already spent](bug-g5-slices-freed-during-repair.md)
- [G7: a repair after a prune dropped pending delivery lines](bug-g7-pruned-pending-lines.md)
- [G8: a restore silently lost a retired store's sales](bug-g8-lost-retirement.md)
- [G9: an overrun after a forced retirement had no compensation](bug-g9-retired-store-overrun.md)
- [I3: after a repair, a feed consumer missed or repeated changes](bug-i3-feed-after-repair.md)
- [K1 and K2: a merged operation on an older disk counted twice](bug-k1-merged-prefix.md)
- [K2: an issue that only the store's disks held was not salvaged again](bug-k2-issue-only-in-raft-logs.md)
- [K3: a retry of a sale in a gap counted twice (partly fixed)](bug-k3-retry-in-a-gap.md)
- [K4: a salvage lacked the evidence that pruning or expiry had deleted](bug-k4-pruned-identities-and-expired-outcomes.md)
- [K5: a shard's fork loses hub-side changes](bug-k5-shard-fork.md)
- [K6: stores kept lost allowances after some shards were promoted](bug-k6-partial-promotion.md)
- [K6: an overrun is compensated again after a restore](bug-k6-second-compensation.md)
- [A resync after the loss of the archives skipped a salvaged log](bug-lost-archive-skips-salvaged-log.md)
- [Open: a charge runs twice after its store and the hubs lose it](bug-lost-charge-is-retried.md)
- [N15: a retirement after a forced one reported success](bug-n15-retire-after-force.md)
- [N25: a rollback beyond the deduplication window charged twice](bug-n25-rollback-beyond-window.md)
- [N28: a node adopted another chain's data directory](bug-n28-other-chain-directory.md)
- [N31: a salvaged count deducted a loss twice](bug-n31-salvaged-count.md)
- [N58: a short reconnection hides a forced retirement](bug-n58-flap-hides-forced-retirement.md)
- [N60: a feed id depends on the order of salvages](bug-n60-feed-id-salvage-order.md)
- [N70: the console misreported retired stores](bug-n70-console-retired-stores.md)
- [N74: a retirement abandoned a preserved log](bug-n74-retirement-abandons-preserved-log.md)
- [N76: one damaged bit in `chain-id` stopped a store node](bug-n76-damaged-chain-id.md)
- [A rebuilt store accepted the sale of a pruned void](bug-rebuild-omits-pruned-void.md)
- [A rebuilt store accepted a voided sale after a clock step](bug-rebuild-omits-void-after-clock-step.md)
- [A rebuild books a pending delivery line twice](bug-rebuild-repeats-unarchived-booking.md)
- [The audit missed doubled rows of a store that was rebuilt from its disks](bug-rebuilt-store-doubles-rows-unnamed.md)
- [A repair reordered one log's sale and count by the wall clock](bug-repair-reorders-count-by-clock.md)
- [`store retire --lost` failed on a running retired store, with the wrong remedy](bug-retire-lost-on-running-store.md)
- [Clearing a retired store's record got a second feed id after a restore](bug-retired-record-feed-id.md)
- [A store that was retired by force missed an authority rotation](bug-retired-store-misses-rotation.md)
- [A salvage ignores a pruned count, and ignored a pruned void](bug-salvage-ignores-pruned-count-and-void.md)
- [A salvage deducts a sale that an import row had already reflected](bug-salvage-ignores-stock-row.md)
- [A salvage undoes a pruned sale twice](bug-salvage-repeats-pruned-void.md)
- [A salvaged count was compared with a later delivery](bug-salvaged-count-precedes-delivery.md)
- [A salvaged issue or signup got no card or account](bug-salvaged-intent-creates-nothing.md)
- [A salvaged delivery's pending line is never booked](bug-salvaged-pending-line-is-not-booked.md)
- [A second repair hid the positions that a backup lacks](bug-second-repair-hides-missing-positions.md)
- [A store refused voids after another disk was salvaged (partly fixed)](bug-voids-refused-after-salvage.md)
- [A store's retirement left its open orders sold](bug-retirement-strands-open-order.md)
- [A late salvage exhausted the hubs' heaps](bug-late-salvage-exhausts-heap.md)
- [Many pruned pickups made a salvage list later ones](bug-pruned-pickups-hide-later-ones.md)
- [A restart point exceeded one Raft command](bug-restart-point-exceeds-command.md)
- [Two salvages out of order lost a count's gain](bug-salvage-order-loses-counted-gain.md)
- [A salvaged void compensated a repaid debt again](bug-salvaged-void-repeats-compensation.md)
- [A lost store left half of a transfer](bug-half-merged-transfer.md)
- [The open orders of a lost store stayed sold](bug-lost-store-keeps-orders-sold.md)
- [A salvaged loss frees a later sale's reserve (open)](bug-salvaged-loss-frees-later-reserve.md)

## Upgrades and formats

- [A1: the upgrade from 0.1.0 made a shard's replicas diverge](bug-a1-upgrade-diverges-replicas.md)
- [A2: nothing detected diverged replicas](bug-a2-diverged-replicas-undetected.md)
- [A3: hubs of the old release halted in mid-upgrade](bug-a3-old-hubs-halt.md)
- [A4: mixed hubs acknowledged a setting and lost it](bug-a4-mixed-hubs-drop-writes.md)
- [G13: a gap that release 0.1.0 left was merged twice](bug-g13-version-1-gap.md)
- [N46: restore skips stock import of upgraded store](bug-n46-restore-skips-stock-import-of-upgraded-store.md)
- [N75: an upgrade from 0.1.0 forgot a forced retirement](bug-n75-upgrade-forgets-forced-retirement.md)
- [A repeated row from before the upgrade undid later sales](bug-repeated-row-before-upgrade.md)
- [A restore doubled the deliveries that a store took on release 0.1.0](bug-restore-doubles-version-1-deliveries.md)
- [A restore made a feed consumer book the sales of release 0.1.0 twice](bug-restore-repeats-release-1-sales.md)
- [`store retire` fails for a store that runs 0.1.0](bug-retire-fails-on-release-1-store.md)
- [A salvage left a store of release 0.2.0 fenced](bug-salvage-fails-on-release-2-store.md)
- [A store that is salvaged on 0.2.0 refuses voids of its earlier sales](bug-salvaged-release-2-store-refuses-void.md)
- [A resync at format version 1 deleted the log that a second restore needed](bug-version-1-store-stays-sealed.md)
- [An open find of 0.4.0 halted every migrated hub](bug-migrated-find-halts-hubs.md)
- [A migration trusted a source that was lost](bug-migration-trusts-lost-source.md)
- [Changes after 0.4.0 still called themselves version 4](bug-ungated-version-4-changes.md)
- [A till's spelling of a date stopped its sales after the upgrade](bug-upgrade-refuses-business-dates.md)
- [The upgrade changed 1% of the derived card codes](bug-upgrade-changes-derived-codes.md)
- [The upgrade listed transfers of which 0.4.0 had pruned one half](bug-upgrade-lists-pruned-transfer.md)

## APIs, commands and the console

- [A5: `host export` undid an edit of the deduplication window](bug-a5-export-reverts-window.md)
- [B2: an import added to items and accounts that existed](bug-b2-import-of-existing.md)
- [C10: the metrics token wrote to a node's disk](bug-c10-certificate-endpoint.md)
- [C3: pipelined requests overtook each other](bug-c3-pipelined-requests.md)
- [C4: connections without a token stopped a store's tills](bug-c4-idle-connections.md)
- [C5: two spellings of a barcode acted as two items](bug-c5-barcode-spellings.md)
- [C8: a failed reload of the credentials was never retried](bug-c8-credential-reload.md)
- [C9: an expired store stayed connected](bug-c9-expired-connection.md)
- [A till stayed on a node that rejected its token](bug-client-stays-on-rejecting-node.md)
- [An open console listed a compensation that a restore had lost](bug-console-lists-lost-compensation.md)
- [The example till booked a sale twice after a 410](bug-example-till-repeats-sale-after-410.md)
- [The example till skipped a payment without lines](bug-example-till-skips-sale-without-lines.md)
- [An export did not protect `MAR1`, `5%` or `(5)`](bug-export-leaves-formatted-values.md)
- [H3: unread responses exhausted the heap](bug-h3-unread-responses.md)
- [H4: list reads cost stores their leases](bug-h4-page-admission.md)
- [A request on a half-closed connection got no answer](bug-half-closed-connection-gets-no-answer.md)
- [Imports read the wrong field and exited 0](bug-import-misreads-columns.md)
- [An import denied a change that it had made](bug-import-reports-applied-rows-as-skipped.md)
- [J1: the example till lost or doubled a sale](bug-j1-example-till.md)
- [J2: generated clients dropped fields, or threw](bug-j2-generated-clients.md)
- [J3: imports misread files silently](bug-j3-silent-misreads.md)
- [J3: a row with another unit made an import partial](bug-j3-unit-conflict.md)
- [J4: imports refused valid files](bug-j4-valid-files-refused.md)
- [J5: the console overstated the stock at risk](bug-j5-stock-at-risk.md)
- [J6 to J10: the console showed old or partial figures as current](bug-j6-console-figures.md)
- [Generated clients dropped `uncertain_adjustment` and an outcome's `amount`](bug-merged-schemas-lack-properties.md)
- [N10: malformed UTF-8 in a path merged skus](bug-n10-path-encoding.md)
- [N19: correcting a row of a stock import destroyed unlocated stock](bug-n19-corrected-import-row.md)
- [N24: a lost TLS reply was taken for "not sent"](bug-n24-lost-tls-reply.md)
- [N29: restored hubs refused the stock import of a new store](bug-n29-stock-import-of-new-store.md)
- [N33: an import dropped a row between two ditto marks](bug-n33-ditto-marks.md)
- [N38: the example till dropped a pending write after a lost journal](bug-n38-example-till-drops-write.md)
- [N56: generated clients](bug-n56-generated-clients.md)
- [N57: two checks of imports could be bypassed](bug-n57-csv-checks-bypassed.md)
- [N61: an unformatted node blocks a new store](bug-n61-unformatted-node.md)
- [N66: the example till booked a sale that it had reported as rejected](bug-n66-example-till-books-rejected-sale.md)
- [N68: commands failed while hub 1 hung](bug-n68-paused-hub-fails-commands.md)
- [N7: a name with a C1 control character made an import partial](bug-n7-control-character-in-name.md)
- [N71: three CSV files were misread without a message](bug-n71-csv-misreads.md)
- [N80: an import that is repeated after a second restore doubles stock and points](bug-n80-repeated-import-after-restart.md)
- [A store's restart set its refusal report to 0](bug-restart-zeroes-refusal-report.md)
- [The item search depended on case outside ASCII](bug-item-search-depends-on-case.md)
- [`PUT /v1/settings` rejected the body of its `GET`](bug-settings-reject-own-body.md)
- [Generated clients and the example till could not send a count that corrects none](bug-generated-clients-cannot-send-new-count.md)
- [Hedges stalled a read on a slow link](bug-hedges-stall-slow-link.md)
- [Imports turned labels, masks, rounded numbers and decimals into value](bug-import-takes-labels-and-rounded-numbers.md)
- [Three faults around moves and shared processes](bug-moves-and-damaged-files.md)
- [Four operator procedures failed as written](bug-runbooks-fail-as-written.md)
- [A saved Java count became a correction](bug-saved-java-count-becomes-correction.md)
- [`silence_ms` showed the whole cut just after a heal](bug-silence-outlasts-heal.md)
- [A stopped node hid rejections, and a forbidden write stopped the example till](bug-stopped-node-hides-rejections.md)
- [Default tokens gave more than their purpose](bug-tokens-exceed-scopes.md)
- [Four alerts disagreed with their summaries](bug-alerts-disagree-with-summaries.md)
- [The console omitted or mislabelled what it had read](bug-console-omits-and-mislabels.md)

## Performance

- [K10: sales take over 50 ms in a storm on shared cores](bug-k10-latency-in-a-storm.md)
- [K12: memory without a bound](bug-k12-unbounded-memory.md)
- [K14: tests that fail when a process stalls](bug-k14-stalled-processes.md)

## Tests, simulation and benchmarks

- [The simulation's model forgot an overrun that a mistyped count hid](bug-model-forgets-hidden-overrun.md)
- [The model rejects a correct gain after a count that cancelled finds](bug-model-ignores-cancelled-finds.md)
- [N32: a later branch's archived sales were missing from the balances](bug-n32-disaster-seed.md)
- [N77: the simulation left a gracefully stopped node down](bug-n77-simulated-restart-precedes-exit.md)
- [The simulated operator omitted a found disk's salvaged logs](bug-simulated-operator-omits-salvaged-logs.md)
- [The checks could not see a wrong stock rule](bug-checks-trust-the-ledger.md)
