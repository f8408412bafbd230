// The flow file: CSV with one row for each flow. docs/workloads.md describes the columns.
#pragma once

#include <filesystem>
#include <ostream>

#include "lab/workload/flow_table.h"
#include "management/topology/topology.h"

namespace suvi {

// Throws InputError, with file and line, for a malformed row, a duplicate or unknown id, or a
// dependency cycle. With a `topology`, also for a host that it lacks or a packet above its MTU.
FlowTable ReadFlowFile(const std::filesystem::path& path, const Topology* topology = nullptr);
FlowTable ParseFlowFile(std::string_view text, std::string_view file_name,
                        const Topology* topology = nullptr);

// Throws InputError unless a traffic host can send `flow`. `topology` may be null.
void ValidateFlow(const Flow& flow, const Topology* topology);

// Throws OperationError if `output` fails.
void WriteFlowFile(const FlowTable& flows, std::ostream& output);

}  // namespace suvi
