#pragma once

#include <nlohmann/json_fwd.hpp>

#include "core/switch/inspection.h"

namespace suvi {

nlohmann::json ConvertToJson(const SwitchView& view);
nlohmann::json ConvertToJson(const HopExplanation& explanation);

}  // namespace suvi
