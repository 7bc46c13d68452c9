# A quotation matched the opposite sign or option

**Found by** the last tester of the results' repairs.

**Symptom.** “Net income ($500)” matched a profit, “Net income US$500” and “Net income 500” matched a table's loss, “Parking ●” matched "Parking | ○", and US$130 matched "US $100, CA $130". $5,000 was not found in "Five Thousand and 00/100<tab>($5,000.00) Dollars".

**Cause.** Parentheses were compared in one direction and only around a bare symbol. Only the one mark before a word was compared. Any comma before "CA" made it a state. An amount in words needed its currency before the digits.

**Fix.** A quoted amount in parentheses needs them in the source. A number that fills a row's later cell in parentheses is a loss, also for `extract`. Up to eight marks on each side of a word are compared. "CA" is a state only after a capitalised word and a comma.

**Cost.** A quotation that drops the parentheses of a cell such as "(30)" or "(2019)" has no match.

**Second fix.** A right quotation was rejected if a tracked change or markup was inside the source's parentheses. The search for the parenthesis now skips any spaces and markup.

**Tests.** `CitationSignsTest.SignsSymbolsAndCurrenciesCount`.
