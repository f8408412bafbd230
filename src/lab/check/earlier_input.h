// A ToR that was stopped at the start of a run can have frames of earlier clients in its sockets,
// which no counter has until it accepts them. They are packets from before the run, like those in
// custody. A packet of the run that it accepted twice would arrive as a duplicate.
#pragma once

#include "lab/check/verdicts.h"

namespace suvi {

// Counts what such a ToR has accepted beyond the packets of its hosts as held at the start.
void CountEarlierInput(Evidence& evidence);

// That count is too low by the frames of the run that the ToR has left unread. Returns
// judge(evidence), but kNotExercised instead of a failure that the highest possible count removes.
Verdict JudgeWithEarlierInput(const Evidence& evidence, Verdict (*judge)(const Evidence&));

}  // namespace suvi
