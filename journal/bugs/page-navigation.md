# The page hid what controls do, and lost its position on a phone

Found by a model, as a tester in a browser.

| Symptom | Fix | Test |
| --- | --- | --- |
| "Land only urgent changes" did not list them, and both pauses looked alike | The search has a `flag` for urgent and held changes, which the dialog, the card and the list use | `PhonePageIT`, `ReportRoutesTest` |
| "Clear urgency" described the opposite action | Each action has its text | `PhonePageIT` |
| With its coordinator dead, the page offered no other | It lists them every 30 s while it can | `ClusterPageIT` |
| Back lost the scroll position, and a target's link ended at the top | The browser scrolled while the new view was empty. The page now scrolls after the first render | `PhonePageIT` |
| Blockers had no heading on a phone, times broke inside numbers, and nothing said "loading" | Styles | `PhonePageIT`, `Browser.assertReadable` |

Times first never wrapped, which made a table wider than the phone. They now wrap between words.
