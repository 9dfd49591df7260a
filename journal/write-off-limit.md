# A write-off takes no other store's goods

## Problem

A write-off was bounded like a sale, by slice and borrow. A store with 20 eggs wrote off 220, and the item stopped in every store.

## Options

| Option | Why not |
|---|---|
| At most the store's record | A chain that imports only products has all stock unlocated and no record above 0, so it could write off nothing. |
| Accept it, and book the excess as a gain, which only unlocated stock supplies | Needs no message and holds in a cut. But the typing error gets 201, and the gain and its feed entry never happened. |
| Send every store each item's unlocated stock | A broadcast to all stores for each count. |
| **Read the unlocated stock when the write-off exceeds the record** | Chosen. It costs one more commit and a round trip, only in that case. |

The refusal uses the cause `held_elsewhere`. A new cause would make the released Java client, whose enum is closed, report an
unreadable response.

## What remains

- A cut-off store that never counted or received the item cannot tell "all stock is unlocated, and my slice is part of it" from "all
  stock is at other stores, and my slice is a margin". Both give it the same directives and the same record. It keeps 0.3.0's rule,
  so it can write off a margin.
- The read reserves nothing. Two stores can write off the same unlocated units before either is merged.

# A refusal's `available`

A denial counts slices that other stores have spent but not reported, so a card of 900 was refused with `available` 1,000. For points
and cards the store now borrows the obtainable amount first, and reports what it holds. Items keep the upper bound: borrowing it
would let one mistyped quantity recall every store's slice, and polling all holders before each denial would slow a sell-out.
