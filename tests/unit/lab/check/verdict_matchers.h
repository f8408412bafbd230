#pragma once

#include <gmock/gmock.h>

#include "lab/check/verdicts.h"

namespace suvi {

inline void PrintTo(const Verdict& verdict, std::ostream* output) {
  *output << GetName(verdict.outcome) << ": " << verdict.detail;
  for (const std::string& example : verdict.violations.examples) *output << "\n  " << example;
}

inline auto Passes() { return testing::Field(&Verdict::outcome, Outcome::kPass); }
inline auto IsNotExercised() { return testing::Field(&Verdict::outcome, Outcome::kNotExercised); }

// Matches a failed verdict with a violation whose description contains `text`.
inline auto FailsWith(const std::string& text) {
  const auto names_violation =
      testing::Field(&Violations::examples, testing::Contains(testing::HasSubstr(text)));
  return testing::AllOf(testing::Field(&Verdict::outcome, Outcome::kFail),
                        testing::Field(&Verdict::violations, names_violation));
}

}  // namespace suvi
