# Screening an auction's orders

## Problem

Rule 201 and the notional limit concern the price at which an order trades. For an order that waits, that is unknown at its entry ([763](bugs/763-auction-fills-restricted-short-sales.md), [764](bugs/764-auction-exceeds-notional-limit.md)). Only the chosen option was built.

| Option | Outcome |
|---|---|
| Cancel waiting short sales at the trigger | Rejected: the bid can also rise to an order later |
| Reprice short sales above the bid, as Nasdaq does | Rejected: no order is repriced here, and no report could say so |
| Value an order at the top of the collar on entry | Rejected: extensions and later trades move the collar, and at $0.01 the minimum collar is 50 times the price |
| Repeat every entry check before the pricing | Rejected: it cancels orders that would have traded legally |
| Cancel at the price, and price again until nothing is canceled | Rejected: a ladder of orders forces one round per tick, so a member could prolong the auction |
| **Two such rounds, and then one against the whole collar** | Chosen. No order trades against either rule, and the last round needs two earlier ones to have canceled something |

A short sale that is wholly displayed is exempt, since it was displayed above the bid. An order with shares in reserve is not. The bid is the best displayed one, also in a crossed book, where that is the stricter choice.

## Steps

An auction is screened only if it would trade, and its symbol is restricted or some session has a notional limit. An action reads up to 8 orders, and ends at the first that it cancels.
The order is: day and then auction market buys; the same sells; then the auction's own limit sells, the displayed and reserve ones, and the hidden ones, each by price and time.
As for the pricing, a snapshot stores only how many orders have passed.
