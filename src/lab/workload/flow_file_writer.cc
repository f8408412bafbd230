#include <fmt/compile.h>

#include "base/errors.h"
#include "lab/workload/flow_columns.h"
#include "lab/workload/flow_file.h"
#include "lab/workload/parallel_tasks.h"

namespace suvi {
namespace {

void AppendRow(const FlowTable& flows, FlowIndex index, size_t column_count, std::string& text) {
  constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
  const Flow& flow = flows[index];
  const auto append_integer = [&text](uint64_t value) {
    const fmt::format_int digits(value);
    text.append(digits.data(), digits.size());
  };
  text += EscapeCsvField(flows.GetId(index));
  text += ',';
  append_integer(flow.start.count() / kNanosecondsPerSecond);
  if (const int64_t nanoseconds = flow.start.count() % kNanosecondsPerSecond; nanoseconds != 0) {
    // The added leading digit keeps the fraction's leading zeros, and becomes the point.
    append_integer(kNanosecondsPerSecond + nanoseconds);
    text[text.size() - 10] = '.';
    text.resize(text.find_last_not_of('0') + 1);
  }
  for (const uint64_t value :
       {uint64_t{flow.source}, uint64_t{flow.destination}, flow.size_bytes}) {
    text += ',';
    append_integer(value);
  }
  text += ',';
  if (flow.rate_bps != 0) text += fmt::format(FMT_COMPILE("{}"), flow.rate_bps);
  text += ',';
  if (flow.packet_bytes != kDefaultPacketBytes) append_integer(flow.packet_bytes);
  text += ',';
  if (flow.job != kNoJob) text += EscapeCsvField(flows.job_names()[flow.job]);
  text += ',';
  std::string after;
  for (const Dependency dependency : flows.GetDependencies(index)) {
    if (!after.empty()) after += ' ';
    if (dependency.is_job) after += '@';
    after += dependency.is_job ? std::string_view(flows.job_names()[dependency.index])
                               : flows.GetId(dependency.index);
  }
  // A leading '@' is this format's own syntax, so other readers must find it unescaped.
  const bool is_plain = after.starts_with('@') && after.find_first_of(",\"(") == std::string::npos;
  if (!after.empty()) text += is_plain ? after : EscapeCsvField(after);
  if (column_count > flow_file::kBurstPackets) {
    text += ',';
    if (flow.burst_packets != 1) append_integer(flow.burst_packets);
  }
  if (column_count > flow_file::kDscp) {
    text += ',';
    if (flow.dscp != 0) append_integer(flow.dscp);
  }
  text += '\n';
}

// The last columns are left out if no flow uses them.
size_t CountColumns(const FlowTable& flows) {
  size_t column_count = flow_file::kBurstPackets;
  for (const Flow& flow : flows.flows()) {
    if (flow.dscp != 0) return flow_file::kDscp + 1;
    if (flow.burst_packets != 1) column_count = flow_file::kBurstPackets + 1;
  }
  return column_count;
}

}  // namespace

void WriteFlowFile(const FlowTable& flows, std::ostream& output) {
  const size_t column_count = CountColumns(flows);
  std::string text;
  for (const CsvColumn& column : std::span(flow_file::kColumns).first(column_count)) {
    text.append(column.name).push_back(',');
  }
  text.back() = '\n';
  WriteRows(
      flows.size(),
      [&](size_t flow, std::string& rows) { AppendRow(flows, flow, column_count, rows); },
      output << text);
  if (!output.flush()) throw OperationError("cannot write the flow file");
}

}  // namespace suvi
