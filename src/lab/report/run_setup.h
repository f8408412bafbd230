// What a run was given, and whether runs can be compared.
#pragma once

#include "lab/check/summary.h"
#include "lab/report/report.h"

namespace suvi {

// Returns the fabric, the workload and the fault count. Every run has the same rows.
std::vector<SummaryRow> DescribeSetup(const RunResult& result);

}  // namespace suvi
