# The figure of guard policies, and their shared controls

**Problem.** A study of guard design needs one picture: what each policy gains from good advice, against what it loses to the worst.
The comparison had those numbers only as text. A sweep over `budget_percent` also ran the same control once per value, and a plug-in
rule counted as another scenario, so it was never paired with the default.

## The figure

| Question | Chosen | Rejected by reasoning, and why |
|---|---|---|
| How is it drawn? | A Jinja template, used for the file and in the report | Plotly exports SVG only through a browser. Matplotlib would be a dependency for one figure. |
| Which axes? | The inverse hyperbolic sine of the ratio's logarithm | In one study the harms were 0.5%, 8%, 36% and 20 times. A logarithmic axis puts the first three on one line. |
| How are points named? | Numbers, with a legend that has each value and its origin | Policy labels have up to 60 characters, and several policies have the same benefit. |
| How does a search enter? | As a directory, with its confirmation's seeds | Only as a campaign entry: that runs the 20 pairs again. |

The first example used `adaptive-adversary`. It picks another strategy on each seed, so its interval without the budgets was -23% to +139%
over four seeds. The example now uses a constant attack.

## Which keys may a control ignore?

Each of 17 keys was changed alone in a control with a crashed leader and an outage. The commit times were equal in all 17, but four changed the
trace digest: `level`, `disabled_rules`, `budget_percent` and `batch_margin_percent`. A guard traces its bounds and its shared charges even
without advice. So the test compares commit times, and not digests. The list names the ignored keys, so a new key gets its own control by default.

`slow_round_ms` looks like an alarm's threshold, but the baseline controller reads it too. The batch envelope bounds the clients' requests.
A plug-in rule cannot change a control's parameters, but it runs there and can raise, so all plug-ins stay in the identity.
