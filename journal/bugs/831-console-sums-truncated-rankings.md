# Bug 831: the console understates the message rates of hot symbols

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With many gateways, the lower rows of "Hottest symbols" had as little as a tenth of their rate.

**Cause.** Each gateway reported ten symbols, and the page took an absent one for zero. The members' rates had the same mistake.

**Fix.** Gateways report 100 of each ranking, for a page that shows eight. If a full ranking still lacks a row's symbol or member, the page
shows the sum as a lower bound, with `≥`. Reporting every symbol would make each read on the order path grow with the listings.

**Test.** `ActivityMeterTest`, and `ConsoleSymbolsIT.shouldMarkARateThatLacksTheShareOfAGateway`.

**Cost.** Up to 300 series per gateway instead of 30. That read was not timed.
