# A verdict for each promise

Models that had not written the code tried these on real processes. B, R and D are [the outside check's promises](../internal/lab/outside/promises.md). N numbers the further promises that a model listed from the documents of ae0300e5.

Of 405 promises, 46 were broken, 99 held and 260 are not tried. A verdict is of the commit beside it. "Held" says only that this trial found no violation, and [a bug's script](bugs) may still break that promise.

| promise | verdict | at | how it was tried |
| --- | --- | --- | --- |
| B1 | broken | ae0300e5 | scripts in record/; recover_commits_an_aborted_workflow.py, recovery_hides_a_databases_loss.py; purchase_waits_behind_a_writes_backlog, purchase_waits_behind_anothers_mail: the charge stands and the purchase is parked; final states matched the model in every load run |
| B2 | broken | ae0300e5 | scripts in record/; the same two scripts |
| B3 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; load with Go and TypeScript workers under kills, pauses, cuts and restarts: effects on one key arrived in epoch order, and none without a commit |
| B4 | not tried |  |  |
| B5 | not tried |  |  |
| B6 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; load with Go and TypeScript workers under kills, pauses, cuts and restarts: no effect stood without a commit |
| B7 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; load/stalls.py: a SIGSTOPped worker's scope was free in 3.0 s; runs with paused and killed workers drained |
| B8 | not tried |  |  |
| B9 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; load with Go and TypeScript workers under kills, pauses, cuts and restarts, with lost and late answers: each committed effect stood once |
| B10 | broken | ae0300e5 | recover_commits_an_aborted_workflow.py |
| B11 | broken | ae0300e5 | scripts in record/; the two purchase_waits scripts: a committed purchase is parked though its venue is healthy; exactly once held in every load run |
| B12 | broken | ae0300e5 | sdk_refusal_disowns_a_booking.py: a booking stands after the abort, with nothing parked; recover_commits_an_aborted_workflow.py |
| B13 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; only as far as a record shows it: order of effects by epoch under load, and a scope in load/stalls.py |
| B14 | broken | ae0300e5 | scripts in record/; late_copy_of_a_call_loses_an_update.py and mcp_repair_forgets_a_failed_read.py; it held under load/run.py |
| B15 | held | ae0300e5 | load/stalls.py: SIGSTOP of a Python worker, freed in 3.0 s, once |
| B16 | held | ae0300e5 | load/stalls.py: with both followers stopped, no outcome and no mail in 5 s, once |
| B17 | not tried |  |  |
| R1 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; 21 kills with disk faults under light HTTP load: 1,956 commits, with outcomes, mails and their order checked; every run with faults drained with no wrong answer; run d, which had no fault, did not drain in 70 s (rush_under_a_rate_churns_holds) |
| R2 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; one replica at a time came back with an old log, an old checkpoint or an empty disk, under that load; runs c and q: replicas came back with empty and old disks, and caught up |
| R3 | broken | ae0300e5 | recovery_hides_a_databases_loss.py |
| D1 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; runs c and k: SIGKILL of all three replicas (no loss of the page cache) |
| D2 | broken | ae0300e5 | raised_outcome_memory_forgets_early.py |
| D3 | broken | ae0300e5 | added_home_revives_an_expired_outcome.py, recover_commits_an_aborted_workflow.py |
| D4 | broken | ae0300e5 | damaged_members_file_stops_a_replica.py; it held for a damaged log, tables, options and marker, and for failing writes |
| D5 | broken | ae0300e5 | scripts in record/ |
| D5a | not tried |  |  |
| D6 | held | ae0300e5 | load/run.py: keyless HTTP/2 calls (GOAWAY, REFUSED_STREAM) and mails at most once, and missing only where something was parked |
| D7 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; load with Go and TypeScript workers under kills, pauses, cuts and restarts, with repairs that change the calls, also inside tx.all |
| D8 | broken | ae0300e5 | undo_is_refused_by_its_calls_validator.py, and sdk_refusal_disowns_a_booking.py --reversible |
| D9 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; load/run.py: each mail had its own workflow's result; an MCP "Session not found" on a resumed stream was not taken for a refusal; mails that quote deciding calls, purchases and hosted calls got those results |
| D10 | broken | ae0300e5 | restored_decider_lists_a_key_never_sent.py |
| D10a | not tried |  |  |
| D11 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; runs e and k: outages with 503 and 429 drained with nothing parked |
| D11a | broken | ae0300e5 | keyed_rate_misses_loads: twice a key's rate; rates with no key held in runs c and d |
| D11b | held | ae0300e5 | run e: spells of 429 parked nothing; the slowing was not measured |
| D11c | not tried |  |  |
| D11d | held | ae0300e5 | load/run.py: the OAuth token was revoked every 7 s, over HTTP/2 behind a CONNECT proxy |
| D12 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; order within a workflow and by key, with a home, in runs e and k |
| D13 | broken | ae0300e5 | the two purchase_waits scripts: a commit whose purchase gets no turn in the hold's lifetime; no purchase reached an expired hold in run k |
| D13a | not tried |  |  |
| D14 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; an HTTP store that decides, deciding hosted functions and PostgreSQL: rows matched the commits |
| D14a | held | ae0300e5 | a record of 28,395 workflows under 224 faults; runs f, g, j, l, o, p, q on two databases with kills and failovers; judged by later reads and final rows |
| D14b | not tried |  |  |
| D14c | held | ae0300e5 | a record of 28,395 workflows under 224 faults; nothing was prepared at the end of any run; durations were not measured |
| D14d | held | ae0300e5 | a record of 28,395 workflows under 224 faults; runs o, p and q: one promotion of a synchronous standby each |
| D14e | broken | ae0300e5 | scripts in record/; recovery_hides_a_databases_loss.py |
| D14f | held | ae0300e5 | run p, with 560 workflows open at once: each answer was the serial one; triggers' order was not checked |
| D14g | not tried |  |  |
| D14h | not tried |  |  |
| D14i | broken | ae0300e5 | scripts in record/ |
| D14j | not tried |  |  |
| D14k | broken | ae0300e5 | scripts in record/ |
| D14l | not tried |  |  |
| D14m | not tried |  |  |
| D14n | not tried |  |  |
| D14p | not tried |  |  |
| D15 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; CHECK and the HTTP store's constraint gave REFUSED_AT_COMMIT, and nothing stood |
| D16 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; another program's adds beside read-and-put, on the HTTP store (b, c) and PostgreSQL (q) |
| D17 | broken | ae0300e5 | scripts in record/ |
| D17a | broken | ae0300e5 | mcp_repair_forgets_a_failed_read.py, over MCP and with --http |
| D17b | not tried |  |  |
| D18 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; epochs against acknowledgement times in every run |
| D19 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; debits, credits and balances on a ledger replayed in epoch order |
| D19a | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| D20 | broken | ae0300e5 | scripts in record/; decline_on_an_old_verdicts_value; the load's declines each saw one moment |
| D21 | held | ae0300e5 | load/stalls.py: a scope went before a later writer through the loss of the leader and its gateway |
| D22 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; run q: searches by index and prefix replayed in epoch order |
| D23 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; run q: transactional functions that raise left no write, in Python |
| D24 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| D24a | not tried |  |  |
| D25 | not tried |  |  |
| D25a | broken | ae0300e5 | scripts in record/ |
| D25b | not tried |  |  |
| D26 | held | ae0300e5 | load/stalls.py: the woken worker got an error and sent no mail |
| D27 | held | ae0300e5 | load/stalls.py: leader and gateway killed together; one run, one commit |
| D27a | not tried |  |  |
| D28 | held | ae0300e5 | load/stalls.py: a dead HTTP caller blocked for 20.1 s with idle = 20 s |
| D29 | broken | ae0300e5 | scripts in record/; review_repeats_a_stale_runs_read, review_rehearses_a_stale_runs_write, rush_under_a_rate_churns_holds |
| D29a | not tried |  |  |
| D29b | not tried |  |  |
| D30 | broken | ae0300e5 | arguably: in run d an overload of a rate refused no new work, and 122 of 195 begun workflows failed, nearly all at their deadline |
| D30a | not tried |  |  |
| D31 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; load/run.py: each committed or aborted that sluice mcp (the Go SDK) told matched GetOutcome; no direct run's error was followed by a commit; the checker's one alarm (run n) was an Await on a client that my worker had closed |
| D32 | held | ae0300e5 | TypeScript only: an overlap, an unmarked repeat and an unawaited call each aborted |
| D32a | held | ae0300e5 | TypeScript: copies are read-only, and a nested member that the schema drops is refused; see D33 for values inside a named member |
| D32b | not tried |  |  |
| D32c | held | ae0300e5 | TypeScript: app.run inside a workflow was refused |
| D33 | broken | ae0300e5 | go_any_rounds_some_ids.py and typescript_append_alters_other_elements.py |
| D34 | held | ae0300e5 | a wrong count was refused, and a quarter of the load's numbered calls were repeated with no double change; a late copy of a read breaks B14 |
| D35 | not tried |  |  |
| D35a | not tried |  |  |
| D35b | not tried |  |  |
| D36 | not tried |  |  |
| D37 | held | ae0300e5 | load/run.py: commits, stale commits and aborts over stdio under faults; no wrong manifest or second server was tried |
| D38 | broken | ae0300e5 | added_home_revives_an_expired_outcome.py |
| D38a | not tried |  |  |
| D38b | not tried |  |  |
| D38c | not tried |  |  |
| D39 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| D39a | not tried |  |  |
| D40 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| D40a | not tried |  |  |
| D41 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| D42 | not tried |  |  |
| D43 | not tried |  |  |
| D44 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| D44a | not tried |  |  |
| D44b | not tried |  |  |
| D44c | not tried |  |  |
| D44d | not tried |  |  |
| D45 | not tried |  |  |
| D45m | not tried |  |  |
| D45n | not tried |  |  |
| D45o | not tried |  |  |
| D45p | not tried |  |  |
| D45q | not tried |  |  |
| D45r | not tried |  |  |
| D45s | not tried |  |  |
| D45a | not tried |  |  |
| D45b | not tried |  |  |
| D45c | not tried |  |  |
| D45d | broken | ae0300e5 | resend_sends_what_a_stage_gave_up.py |
| D45e | broken | ae0300e5 | cancel_after_a_restore_lies_to_a_join.py (arguable: see N129) |
| D45f | not tried |  |  |
| D45g | not tried |  |  |
| D46 | broken | ae0300e5 | sdk_refusal_disowns_a_booking.py: a keyed call that took effect counts as refused; it held under load with workers killed and paused |
| D47 | held | ae0300e5 | run n: keyless functions under SIGTERM of workers and nodes ran once; no SIGKILL |
| D48 | broken | ae0300e5 | declared_function_meets_commuting_tool; versions were not tried |
| D49 | broken | ae0300e5 | added_home_revives_an_expired_outcome.py |
| D50 | not tried |  |  |
| D51 | held | ae0300e5 | quiet backups, with a home and without, had the commits from before them |
| D52 | broken | ae0300e5 | retry_after_a_restore_reuses_a_key.py |
| D53 | held | ae0300e5 | two empty replicas waited; a running gateway stopped a group whose three disks were put back |
| D54 | not tried |  |  |
| D55 | held | ae0300e5 | approval was added while a workflow was open, and its commit then waited for a yes |
| D56 | held | ae0300e5 | a second retry, recover beside a live replica, another cluster's name, and a second edit of one version were refused |
| D57 | not tried |  |  |
| D58 | not tried |  |  |
| D59 | held | ae0300e5 | a worker could not use another tool, nor read or abort another name's workflow, and got 401 once removed (but see N230) |
| D59a | not tried |  |  |
| D60 | not tried |  |  |
| D61 | held | ae0300e5 | paging matched the commits after damage and homes' recoveries, and redact_text held at 200 cut lengths |
| D62 | broken | ae0300e5 | why_misses_an_effect_with_two_homes.py |
| N1 | not tried |  |  |
| N2 | not tried |  |  |
| N3 | not tried |  |  |
| N4 | not tried |  |  |
| N5 | not tried |  |  |
| N6 | not tried |  |  |
| N7 | not tried |  |  |
| N8 | not tried |  |  |
| N9 | not tried |  |  |
| N10 | not tried |  |  |
| N11 | held | ae0300e5 | TypeScript: an overlap under Promise.allSettled aborted |
| N12 | not tried |  |  |
| N13 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N14 | not tried |  |  |
| N15 | not tried |  |  |
| N16 | not tried |  |  |
| N17 | not tried |  |  |
| N18 | not tried |  |  |
| N19 | not tried |  |  |
| N20 | not tried |  |  |
| N21 | not tried |  |  |
| N22 | not tried |  |  |
| N23 | not tried |  |  |
| N24 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N25 | not tried |  |  |
| N26 | not tried |  |  |
| N27 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N28 | not tried |  |  |
| N29 | not tried |  |  |
| N30 | not tried |  |  |
| N31 | not tried |  |  |
| N32 | not tried |  |  |
| N33 | not tried |  |  |
| N34 | held | ae0300e5 | a local gateway was paused for 5 s: 40 workflows mailed once each, the slowest in 1.1 s |
| N35 | not tried |  |  |
| N36 | not tried |  |  |
| N37 | not tried |  |  |
| N38 | not tried |  |  |
| N39 | not tried |  |  |
| N40 | not tried |  |  |
| N41 | not tried |  |  |
| N42 | not tried |  |  |
| N43 | not tried |  |  |
| N44 | held | ae0300e5 | TypeScript: an unhandled failed call aborted the attempt (only this clause) |
| N45 | broken | ae0300e5 | typescript_append_alters_other_elements.py --result: a Date in a direct run's result; Map, Set, NaN, a class and undefined were refused |
| N46 | not tried |  |  |
| N47 | broken | ae0300e5 | go_any_rounds_some_ids.py |
| N48 | not tried |  |  |
| N49 | not tried |  |  |
| N50 | not tried |  |  |
| N51 | not tried |  |  |
| N52 | not tried |  |  |
| N53 | not tried |  |  |
| N54 | not tried |  |  |
| N55 | not tried |  |  |
| N56 | not tried |  |  |
| N57 | not tried |  |  |
| N58 | not tried |  |  |
| N59 | not tried |  |  |
| N60 | not tried |  |  |
| N61 | not tried |  |  |
| N62 | not tried |  |  |
| N63 | not tried |  |  |
| N64 | not tried |  |  |
| N65 | not tried |  |  |
| N66 | held | ae0300e5 | load/run.py: a scripted model followed stale commits, and nothing happened twice |
| N67 | not tried |  |  |
| N68 | not tried |  |  |
| N69 | not tried |  |  |
| N70 | not tried |  |  |
| N71 | not tried |  |  |
| N72 | broken | ae0300e5 | mcp_cancelled_call_leaves_it_open.py |
| N73 | not tried |  |  |
| N74 | broken | ae0300e5 | scripts in record/ |
| N75 | not tried |  |  |
| N76 | not tried |  |  |
| N77 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N78 | not tried |  |  |
| N79 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N80 | not tried |  |  |
| N81 | not tried |  |  |
| N82 | not tried |  |  |
| N83 | not tried |  |  |
| N84 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N85 | not tried |  |  |
| N86 | not tried |  |  |
| N87 | not tried |  |  |
| N88 | not tried |  |  |
| N89 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N90 | not tried |  |  |
| N91 | not tried |  |  |
| N92 | not tried |  |  |
| N93 | not tried |  |  |
| N94 | broken | ae0300e5 | undo_is_refused_by_its_calls_validator.py: the undo is not given its call's arguments |
| N95 | not tried |  |  |
| N96 | broken | ae0300e5 | sdk_refusal_disowns_a_booking.py: the workflow aborts on a refusal that the function never gave |
| N97 | not tried |  |  |
| N98 | not tried |  |  |
| N99 | not tried |  |  |
| N100 | not tried |  |  |
| N101 | not tried |  |  |
| N102 | not tried |  |  |
| N103 | not tried |  |  |
| N104 | not tried |  |  |
| N105 | not tried |  |  |
| N106 | not tried |  |  |
| N107 | not tried |  |  |
| N108 | not tried |  |  |
| N109 | not tried |  |  |
| N110 | not tried |  |  |
| N111 | not tried |  |  |
| N112 | not tried |  |  |
| N113 | not tried |  |  |
| N114 | not tried |  |  |
| N115 | not tried |  |  |
| N116 | not tried |  |  |
| N117 | not tried |  |  |
| N118 | not tried |  |  |
| N119 | not tried |  |  |
| N120 | not tried |  |  |
| N121 | not tried |  |  |
| N122 | not tried |  |  |
| N123 | not tried |  |  |
| N124 | not tried |  |  |
| N125 | not tried |  |  |
| N126 | not tried |  |  |
| N127 | not tried |  |  |
| N128 | not tried |  |  |
| N129 | not tried |  |  |
| N130 | not tried |  |  |
| N131 | not tried |  |  |
| N132 | not tried |  |  |
| N133 | not tried |  |  |
| N134 | not tried |  |  |
| N135 | not tried |  |  |
| N136 | not tried |  |  |
| N137 | not tried |  |  |
| N138 | not tried |  |  |
| N139 | not tried |  |  |
| N140 | not tried |  |  |
| N141 | not tried |  |  |
| N142 | broken | ae0300e5 | import_misdrafts_two_operations.py (OpenAPI only) |
| N143 | not tried |  |  |
| N144 | not tried |  |  |
| N145 | not tried |  |  |
| N146 | not tried |  |  |
| N147 | not tried |  |  |
| N148 | not tried |  |  |
| N149 | not tried |  |  |
| N150 | not tried |  |  |
| N151 | not tried |  |  |
| N152 | not tried |  |  |
| N153 | held | ae0300e5 | load/run.py: renewal after a 401 only |
| N154 | held | ae0300e5 | load/run.py: ca_file and HTTPS_PROXY over HTTP/2; no client certificate |
| N155 | not tried |  |  |
| N156 | not tried |  |  |
| N157 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N158 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N159 | not tried |  |  |
| N160 | not tried |  |  |
| N161 | held | ae0300e5 | a gathered batch of six writes, refused in part: four applied once, two parked, and calls on those two records failed |
| N162 | not tried |  |  |
| N163 | not tried |  |  |
| N164 | not tried |  |  |
| N165 | not tried |  |  |
| N166 | held | ae0300e5 | empty, "..", a slash, a fraction, %2e%2e, ? and # in a path; an empty list in a query; a line break in a header |
| N167 | held | ae0300e5 | a 31-digit number kept its type, a missing value was left out, a list repeated its parameter |
| N168 | held | ae0300e5 | a foreign {{sluice: failed the call (only this clause) |
| N169 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N170 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N171 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N172 | not tried |  |  |
| N173 | not tried |  |  |
| N174 | not tried |  |  |
| N175 | not tried |  |  |
| N176 | not tried |  |  |
| N177 | broken | ae0300e5 | scripts in record/ |
| N178 | not tried |  |  |
| N179 | not tried |  |  |
| N180 | not tried |  |  |
| N181 | not tried |  |  |
| N182 | not tried |  |  |
| N183 | held | ae0300e5 | bad addresses and a line break in the subject were refused at the call; TLS was not tried |
| N184 | held | ae0300e5 | load/run.py: 451 was retried, and an interrupted send was parked in doubt |
| N185 | not tried |  |  |
| N186 | not tried |  |  |
| N187 | not tried |  |  |
| N188 | not tried |  |  |
| N189 | not tried |  |  |
| N190 | held | ae0300e5 | an HTTP body of over 4 MiB got TOO_LARGE (only this clause) |
| N191 | not tried |  |  |
| N192 | not tried |  |  |
| N193 | not tried |  |  |
| N194 | held | ae0300e5 | over HTTP: DEADLINE after timeout_ms, and more than max_timeout was refused |
| N195 | not tried |  |  |
| N196 | not tried |  |  |
| N197 | not tried |  |  |
| N198 | not tried |  |  |
| N199 | not tried |  |  |
| N200 | held | ae0300e5 | found was refused on a founded cluster |
| N201 | held | ae0300e5 | a gateway with another cluster's name was refused |
| N202 | held | ae0300e5 | sluice replica failed for an empty replica that waited for recover |
| N203 | not tried |  |  |
| N204 | not tried |  |  |
| N205 | not tried |  |  |
| N206 | not tried |  |  |
| N207 | held | ae0300e5 | an empty replica at a new address joined through the @FILE, with no restart of the others |
| N208 | not tried |  |  |
| N209 | not tried |  |  |
| N210 | held | ae0300e5 | the second edit of one copy was refused |
| N211 | held | ae0300e5 | a changed request was refused while its effect was parked |
| N212 | not tried |  |  |
| N213 | held | ae0300e5 | a gateway with an unknown --config was refused |
| N214 | held | ae0300e5 | a password in a URL was refused |
| N215 | held | ae0300e5 | restores, with a home and without, kept outcomes, submissions and the configuration |
| N216 | broken | ae0300e5 | resend_sends_what_a_stage_gave_up.py, recovery_at_a_checkpoint_defeats_resend.py; it held for HTTP, a hosted function and a SQL statement |
| N217 | held | ae0300e5 | recover without --accept-loss only reported, and that disk then started as before |
| N218 | held | ae0300e5 | 12 recoveries of two homes under load lost no outcome; the run of 7 drained exactly once, and that of 5 was checked before it had drained. The refusal was not tried |
| N219 | held | ae0300e5 | one of two lost disks came back, and the commit was there |
| N220 | not tried |  |  |
| N221 | broken | ae0300e5 | retry_after_a_restore_reuses_a_key.py; it held with no restore |
| N222 | held | ae0300e5 | give-up of a call with a follower needed a flag, and --drop-followers dropped the mail |
| N223 | held | ae0300e5 | sluice resolved listed a retry and a give-up |
| N224 | broken | ae0300e5 | runbook_cannot_resolve_a_follower.py, restored_decider_lists_a_key_never_sent.py, resend_sends_what_a_stage_gave_up.py |
| N225 | held | ae0300e5 | seven methods with each of four roles, and a tool that a token lacks |
| N226 | not tried |  |  |
| N227 | not tried |  |  |
| N228 | not tried |  |  |
| N229 | held | ae0300e5 | an empty and an invalid file changed nothing, and an edited one was used |
| N230 | broken | ae0300e5 | removed_tokens_workflows_stay_open.py |
| N231 | held | ae0300e5 | an invalid certificate left the nodes serving, and a renewed one was taken with no restart |
| N232 | not tried |  |  |
| N233 | not tried |  |  |
| N234 | not tried |  |  |
| N235 | not tried |  |  |
| N236 | not tried |  |  |
| N237 | not tried |  |  |
| N238 | not tried |  |  |
| N239 | not tried |  |  |
| N240 | not tried |  |  |
| N241 | held | ae0300e5 | Python's fixture, started a dozen times |
| N242 | held | ae0300e5 | a versioned reversible function and an SMTP tool were faked, and listed calls and undos |
| N243 | held | ae0300e5 | a fake's Retry was retried, and its ZeroDivisionError failed the test |
| N244 | broken | ae0300e5 | fixture_passes_with_an_unfaked_call.py |
| N245 | not tried |  |  |
| N246 | held | ae0300e5 | settle waited for a submitted workflow and its twice-retried effect |
| N247 | held | ae0300e5 | skipping 21 days ran a weekly chain three more times |
| N248 | not tried |  |  |
| N249 | not tried |  |  |
| N250 | not tried |  |  |
| N251 | not tried |  |  |
| N252 | not tried |  |  |
| N253 | not tried |  |  |
| N254 | not tried |  |  |
| N255 | not tried |  |  |
| N256 | not tried |  |  |
| N257 | not tried |  |  |
| N258 | not tried |  |  |
| N259 | not tried |  |  |
| N260 | not tried |  |  |
| N261 | not tried |  |  |
| N262 | not tried |  |  |
