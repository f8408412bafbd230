// What all hosts together offered and received, over time.
#pragma once

#include "lab/check/evidence.h"

namespace suvi {

// In Ethernet frames, from the start of the run until the end of the last offer.
struct LoadStatistics {
  double offered_bps = 0;
  double achieved_bps = 0;
  // Over kBinPeriods, or over the whole time if that is shorter.
  double peak_offered_bps = 0;
  double peak_achieved_bps = 0;
};

// Returns when the last frame would have left its host, if no host met backpressure.
Duration ComputeOfferEnd(const Topology& topology, const FlowTable& flows,
                         const HostRecords& records);
// Returns HostEvidence::offer_end, or an estimate from the bins if the evidence lacks it.
Duration GetOfferEnd(const Evidence& evidence);

ByteSeries SumOfferedBytes(const Evidence& evidence);
// Has the finest resolution that the evidence allows.
ByteSeries SumReceivedBytes(const Evidence& evidence);

LoadStatistics ComputeLoadStatistics(const Evidence& evidence);

}  // namespace suvi
