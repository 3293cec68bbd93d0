# Keepalives during a fetch

## Problem

Sixteen concurrent `--unshallow` fetches of git/git waited for exclusive workers and were silent for up to 63 s, which load balancers do not allow. A keepalive is valid only where the pack is expected, after the acknowledgments and the shallow list. The gateway learned those only together with the plan.

## Options

| Option | Outcome |
| --- | --- |
| Advertise `sideband-all` | It exists only in v2, and most repositories answer git in v0. |
| Interim `102` responses | Not built. Proxies need not forward them. |
| Always negotiate and plan in two calls | Not built. It adds a round trip to every fetch. |
| After 4 s, ask the owner for the negotiation alone | Chosen. A fast fetch pays for one timer. |

The second call selects no object, so it normally runs in the shared worker and does not wait behind plans. The gateway sends its result and then a keepalive every 5 s. It continues only if the plan's response starts with the same bytes.

The status is then 200, so a later refusal reaches the client as a fatal side-band message. For that reason the wait for admission at the gateway, at most 30 s, has no keepalives and still ends in a 429.
