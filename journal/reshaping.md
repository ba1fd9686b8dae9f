# Reshaping `protocol`

## The problem

Every fix had been added to one of a few large types. A limit of 600 lines then split their files, but not their state.
At bccd3e95, any of 303 methods in 28 files could change any of the controller's 43 fields. The only way to test a
rule such as "a reply follows its view" was to drive a whole controller.

| | fields before | after | files with its `impl` before | after |
|---|--:|--:|--:|--:|
| `Controller` | 43 | 15 | 28 | 9 |
| `Node` | 39 | 7 | 13 | 4 |

`xtask/src/structure.rs` lists those files, and fails if another appears.

## The proof came first

The simulator's old digest covered only the time and the link of each message, so a wrong byte with no effect on timing
would have passed. `Scenario::digest` covers the encoded bytes of every message and body, every closed link, every commit
and every disk effect. Postcard encodes no names, so a renaming leaves it alone. `cargo xtask same` compares it seed by seed.

Encoding every message is slow, so the simulator does it only when asked for a digest. Ordinary tests pay one branch for each effect.

Each step of the controller's split was compared with 66a26bd7 on 260 seeds, which took three minutes of processor time.
The finished split, 1e3034f0, was compared on 2,000 plain seeds, 300 with amendments and 300 with trusted sources. No digest differed.

The digest does not cover log lines, the real shells, gateways, or any branch that no seed reaches.

## Splitting the controller

Five parts now own the state: `Callers`, `Membership`, `Ingest`, `StreamProgress` and `Switcher`. Most decisions need
to read the same four things: the time, the view, the nodes' reports and the clients' reports. `Observed` lends those, read-only.
A part takes it and returns a decision such as `DrainStep`, `Advance` or `TrialVerdict`, and a method in `controller/steps/` applies that.

We weighed three other shapes, and built none of them:

| option | why not |
|---|---|
| A `steps.rs` inside each part's folder, as first planned | Rust shows a private field to every module below its own. The steps could have gone on changing the fields, and only review would have stopped them. |
| Give each part `&mut Log`, so that it edits the view itself | It is the smallest change, but edits of the view would have stayed spread over all the folders. |
| One `Command` enum that every part returns, with one interpreter | Several steps edit the view and then read it again, as `commit_plan` and `move_marks` do. They would have needed several rounds of commands. |

Some things did not divide as neatly as expected:

- `Flow` looked like one thing, but held the state of three parts. Absences and inventory polls went to `Ingest`, and the time since which the tuner awaits timings to `Switcher`.
- A method that returns `Observed` borrows the whole controller, so no part can change while it lives. The macro `observed!` borrows only the four fields.
- `Membership` and `StreamProgress` are inside `Observed`, so their changing methods cannot take one. Their decisions are plain functions of it.
- A stop cannot reset a part with `default()`. Clients' reports, the dealer and a tuner's deliberation outlive it, so three parts have an `end_run` that says what stays.
- `Switcher::commit` is the one place where a part edits a section, which its step hands to it. The trial must see the plans just before they change.

The split is not free. The controller's folder grew from 10,274 lines to about 11,500, with imports, accessors, types for decisions, header comments and wrapped signatures.
In return each part has unit tests that need no controller.

The node divided more easily, into `Storage` and `Compute`. The consumer's fallback and trial got one owner, `Cutover`.

## Errors

A gateway learned that it was fenced by comparing a refusal's text, and the simulator searched six other refusals for a phrase.
Rewording a message would have changed behaviour, or switched a check off.

`RequestError` has a variant for each cause that some code tells apart, and `Other` for refusals that only people read. A variant for every
refusal would have put dozens more into the stored format, since the request logs keep refusals, and nothing would have matched on them.
For the same reason a log's entry did not simply change its `Result<Reply, String>`. It keeps that for `Other`, and has a new last variant for the rest, so stores from bccd3e95 decode as before.

`NoRoom`, `ProgramError` and `Panicked` replace the strings within the crate. Two results are still text: the compiler's diagnostic from `Build`, and the
operating system's message from a disk probe. Both come from outside `protocol`, which only passes them on.

## The seal

A plain `stop` must not discard input that is acknowledged between the nodes' answers and the commit of the stop ([B4](bugs/B4-plain-stop-and-remove.md)).
The question used to name a version until which a node took no input. The leader guessed two versions ahead, doubled the guess up to 64
if other commits used it up, and made idle commits to lift the seal after a refusal.

The view now has a flag, `is_stopping`, and a node takes no new input under a view that has it set. A stop acts only on a poll whose
question demanded the version in which the flag was last set. That is as safe as the seal:

- A node that has answered has a view at least that new, and every view from there to the stop has the flag. So it has taken nothing since its answer.
- Clearing the flag and setting it again changes the section's version, so earlier answers no longer count.
- A node that restarts changes the roster, which discards the poll, as it did before.
- A deposed leader cannot commit its stop. Its successor has no request that needs the flag, and clears it at its first tick.

It has one cost. If two nodes fall silent between the two polls, input is held until the stop is refused, up to 10 s after it was asked for.
The old seal ran out after a few commits.

As a control, we let the nodes ignore the flag. Then 3 of the 48 seeds of `nothing_is_acknowledged_behind_the_back_of_a_plain_stop` discarded output. With the flag, none does.

## Rate limits

Broadcasts, confirmations, queries and the throttle each had their own token bucket. They now use the node's `TokenBucket`, with the same rates and bursts.
It has no credit at exactly zero, where theirs had, so this change came after the comparison of digests.

## Pushed input stays in the simulator's seeds

A quarter of the drawn seeds run `Dealing::Push`, which exists only for comparison. 303e933e gave it one test instead, and the next commit took that back.
Each seed keeps its scenario, but offers and grants shift all its later draws. Two tests then met their cases too rarely, which more seeds might mend.
But seeds 10 and 113 of `switches_of_a_loop_under_overload_do_not_stall` stalled for 651 and 619 ms. So that test passes today partly by luck: with grants on every seed, an overloaded loop
breaks promise 3 in 2 of 120. That looks like [E11](bugs/E11-overload-with-state.md), and was not traced. We kept the test as it is, and the change waits for the fix.
