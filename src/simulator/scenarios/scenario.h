#pragma once

// A scenario is a script for a simulated office with the 8B model's times and sizes. Each command
// is a line `VERB NAME KEY=VALUE...`, and the indented lines after it are its expected trace.
//
//   cluster office [machines=6] [memory_mb=]  Starts n0, n1, ... The worker `laptop` is off.
//                  [is_compressed=0]          By default, plans for over 8,000 tokens are lossless.
//                  [has_coarse_summary=0]     With 1, plans have clusters and a coarse summary.
//                  [shares_channel=0]         With 1, the Wi-Fi machines are on one channel.
//                  [has_measured_costs=0]     See ApplyMeasuredCosts.
//                  [attention_factor=]        See ExecutorCosts.
//                  [zones=configured|ignored] By default, a survey measures them.
//   cluster firm [machines=5] [lent=64] [uplink_mbit=1000] ...  See BuildFirmProfile.
//                  [keeps_spares=1]          With 0, a session has only one standby.
//   request NAME [gateway=n0] [tokens=1600] [answer=100] [deadline_s=4] [key=] [principal=NAME]
//                [question=0]                 One principal always sends the same document.
//                [group=]                     Its principals share cached contexts.
//                [answer_limit=]              Until then, one token in 200 after `answer` is the
//                last.
//                [questions=1]                Another question follows each answer or refusal.
//                [store=1]                    With 0, its spans are never saved to disk.
//                [is_flex=0]
//                [elapsed_s=0]                The time of its upload and its selection.
//                [selects_passages=0]         With 1, it reads 25%, 12% or 8% of its tokens.
//   prefill NAME ...                          The same document without a question. With
//                                             is_stored=1, its gateway stores the context.
//   offer_context NODE                        The node offers its stored context to requests.
//   slow_disk NODE                            See FakeDisk::SetSlow.
//   traffic PREFIX count= interval_s= [is_random=0] ...  Requests of different people, not traced.
//   close NAME, resume NAME [gateway=]
//   wait SECONDS
//   await NAME event=token|standby|end [timeout_s=60]
//   alias ALIAS client=NAME role=owner|standby|TASK_INDEX
//   crash NODE, start NODE, drain NODE        A drained node exits once it is idle.
//   isolate NODE, reconnect NODE              Blocks or unblocks all its links in both directions.
//   partition NODE,...                        Blocks the links between these nodes and the others.
//   fail_over NODE,...                        Clients leave these gateways and do not return.
//   cpu NODE share=, link NODE mbit=          The node measures the change a second later,
//                                             unless is_measured=0.
//   steal NODE percent= share=                See FakeExecutor::SetStealTime. No meter shows it.
//   sleep workers [count=1] [interval_s=5] [duration_s=30]  Suspends random workers.
//   zones                                     Prints the nodes of each zone.
//   corrupt NODE                              Its tokens get wrong logits hashes.
//   expect PREFIX min_METRIC= max_METRIC=     Prints the metrics that are out of bounds.
//   report PREFIX                             Prints all metrics of the clients named PREFIX*.
//   memory                                    Prints the sessions and the memory of each node.
//   reset_metrics                             Later metrics omit earlier pauses and first tokens.
//   fork, end                                 A copy of the process runs and prints the lines
//                                             between them. Only `simulate` can run such a script.
//   trial NAME [arrival_seed=0] [is_verbose=0]  Names those lines, and reseeds `traffic`.

#include <string>

namespace seqsplit::simulator {

// Returns `script` with the actual trace instead of the expected one. A violated promise or an
// invalid command ends the result.
std::string RunScenario(const std::string& script, uint64_t seed, bool is_verbose);

}  // namespace seqsplit::simulator
