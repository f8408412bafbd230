// evidence.json: everything of a RunResult but its flows and verdicts.
#pragma once

#include <iosfwd>
#include <string>
#include <string_view>

#include "lab/check/run_result.h"

namespace suvi {

void WriteEvidenceJson(const RunResult& result, std::ostream& output);
std::string FormatEvidenceJson(const RunResult& result);
// Throws InputError if `text` is malformed, inconsistent, or of a later format version.
RunResult ParseEvidenceJson(std::string_view text);

}  // namespace suvi
