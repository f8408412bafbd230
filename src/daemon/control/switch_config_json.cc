#include "daemon/control/switch_config_json.h"

#include "core/config/live_fields.h"
#include "daemon/control/switch_config_serializers.h"

namespace suvi {

std::string FormatSwitchConfigJson(const SwitchConfig& config) { return Json(config).dump(); }

SwitchConfig ParseSwitchConfigJson(std::string_view text) {
  return ParseJson<SwitchConfig>(text, "switch configuration");
}

bool DiffersOnlyInLiveFields(SwitchConfig running, const SwitchConfig& next) {
  CopyLiveFields(next, running);
  return Json(running) == Json(next);
}

}  // namespace suvi
