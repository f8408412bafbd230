#include "core/config/settings_table.h"

#include <bit>
#include <functional>

#include "core/config/values.h"

namespace suvi {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

// The text form of a value, and its valid range.
template <typename Value>
struct Codec {
  std::function<Value(std::string_view)> parse;
  std::function<std::string(Value)> format = [](Value value) { return fmt::to_string(value); };
};

struct SettingDefinition {
  template <typename Value>
  SettingDefinition(std::string_view name, Value Settings::*member, const Codec<Value>& codec)
      : key(name),
        apply([member, codec](Settings& settings, std::string_view text) {
          settings.*member = codec.parse(text);
        }),
        format(
            [member, codec](const Settings& settings) { return codec.format(settings.*member); }) {}

  std::string_view key;
  std::function<void(Settings&, std::string_view)> apply;
  std::function<std::string(const Settings&)> format;
};

template <typename Value>
Codec<std::optional<Value>> AllowAuto(const Codec<Value>& codec) {
  return {[codec](std::string_view text) {
            return NormalizeName(text) == "auto" ? std::nullopt : std::optional(codec.parse(text));
          },
          [codec](std::optional<Value> value) { return value ? codec.format(*value) : "auto"; }};
}

template <typename Enum>
Codec<Enum> MakeEnumCodec() {
  return {[](std::string_view text) { return ParseEnum<Enum>(text, "value"); },
          [](Enum value) { return std::string(GetName(value)); }};
}

Codec<uint32_t> MakeIntegerCodec(uint32_t minimum, uint32_t maximum) {
  return {[=](std::string_view text) { return ParseInteger(text, minimum, maximum); }};
}

Codec<Duration> MakeDurationCodec(Duration minimum, Duration maximum) {
  return {[=](std::string_view text) {
            const Duration value = ParseDuration(text);
            if (value >= minimum && value <= maximum) return value;
            throw InputError(fmt::format("expected a time from {} to {}, got {}",
                                         FormatDuration(minimum), FormatDuration(maximum),
                                         Quote(text)));
          },
          FormatDuration};
}

uint64_t ParseThreshold(std::string_view text) {
  const std::string name = NormalizeName(text);
  const bool is_infinite = name == "inf" || name == ".inf" || name == "infinite";
  return is_infinite ? kInfiniteBytes : ParseSize(text);
}

std::string FormatThreshold(uint64_t byte_count) {
  return byte_count == kInfiniteBytes ? "inf" : FormatSize(byte_count);
}

double ParsePositiveFraction(std::string_view text) {
  const double fraction = ParseFraction(text);
  if (fraction > 0) return fraction;
  throw InputError(fmt::format("expected a fraction above 0, got {}", Quote(text)));
}

template <uint32_t kMaximum>
uint32_t ParsePowerOfTwo(std::string_view text) {
  const uint32_t value = ParseInteger(text, 1, kMaximum);
  if (std::has_single_bit(value)) return value;
  throw InputError(fmt::format("expected a power of two, got {}", Quote(text)));
}

std::vector<SettingDefinition> BuildDefinitions() {
  const Codec<bool> boolean{ParseBoolean};
  const Codec<double> positive_fraction{ParsePositiveFraction};
  const auto buffer = AllowAuto(MakeIntegerCodec(1, 1 << 20));
  const auto interval = AllowAuto(MakeDurationCodec(0s, 60s));
  return {
      {"policy", &Settings::policy, MakeEnumCodec<PolicyKind>()},
      {"probe_period", &Settings::probe_period, AllowAuto(MakeDurationCodec(10us, 60s))},
      {"max_probe_period", &Settings::max_probe_period, interval},
      {"batch_interval", &Settings::batch_interval, AllowAuto(MakeDurationCodec(0s, 30s))},
      {"send_groups", &Settings::send_groups, Codec<uint32_t>{ParsePowerOfTwo<4>}},
      {"hold_timeout", &Settings::hold_timeout, MakeDurationCodec(1ms, 24h)},
      {"watch_neighbors", &Settings::watch_neighbors, boolean},
      {"flowlet_gap", &Settings::flowlet_gap, interval},
      {"flowlet_table_size", &Settings::flowlet_table_size, MakeIntegerCodec(1, 1 << 24)},
      {"elephant_threshold", &Settings::elephant_threshold,
       AllowAuto(Codec<uint64_t>{ParseThreshold, FormatThreshold})},
      {"elephant_flowlet_packets", &Settings::elephant_flowlet_packets,
       AllowAuto(MakeIntegerCodec(1, 255))},
      {"max_run_packets", &Settings::max_run_packets, AllowAuto(MakeIntegerCodec(1, 63))},
      {"share_gain", &Settings::share_gain, positive_fraction},
      {"host_mtu", &Settings::host_mtu, MakeIntegerCodec(576, kMaxHostMtu)},
      {"underlay_mtu", &Settings::underlay_mtu, AllowAuto(MakeIntegerCodec(576, 65535))},
      {"udp_offload", &Settings::udp_offload, boolean},
      {"ingress_buffer", &Settings::ingress_buffer, buffer},
      {"egress_buffer", &Settings::egress_buffer, buffer},
      {"hold_buffer", &Settings::hold_buffer, buffer},
      {"transit_buffer", &Settings::transit_buffer, buffer},
      {"congestion_control", &Settings::congestion_control, MakeEnumCodec<CongestionControl>()},
      {"queue_target", &Settings::queue_target, interval},
      {"reorder_window", &Settings::reorder_window, interval},
      {"wire_sample_interval", &Settings::wire_sample_interval,
       Codec<uint32_t>{ParsePowerOfTwo<1 << 30>}},
      {"unsafe_disable_ordering", &Settings::unsafe_disable_ordering, boolean},
  };
}

const std::vector<SettingDefinition>& GetDefinitions() {
  static const std::vector<SettingDefinition> definitions = BuildDefinitions();
  return definitions;
}

}  // namespace

void ApplySetting(Settings& settings, std::string_view key, std::string_view value) {
  const std::string name = NormalizeName(key);
  std::vector<std::string_view> keys;
  for (const SettingDefinition& definition : GetDefinitions()) {
    keys.push_back(definition.key);
    if (definition.key != name) continue;
    try {
      return definition.apply(settings, value);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", name, error.what()));
    }
  }
  throw InputError(
      fmt::format("unknown setting {}; expected one of {}", Quote(key), fmt::join(keys, ", ")));
}

void ApplySetting(Settings& settings, std::string_view assignment) {
  const size_t separator = assignment.find('=');
  if (separator == std::string_view::npos) {
    throw InputError(fmt::format("expected a setting as KEY=VALUE, got {}", Quote(assignment)));
  }
  ApplySetting(settings, assignment.substr(0, separator), assignment.substr(separator + 1));
}

void ValidateSettings(const Settings& settings) {
  if (settings.probe_period && settings.batch_interval &&
      *settings.probe_period < 2 * *settings.batch_interval) {
    throw InputError(fmt::format("probe_period ({}) must be at least twice batch_interval ({})",
                                 FormatDuration(*settings.probe_period),
                                 FormatDuration(*settings.batch_interval)));
  }
}

std::vector<std::pair<std::string, std::string>> FormatSettings(const Settings& settings) {
  std::vector<std::pair<std::string, std::string>> entries;
  for (const SettingDefinition& definition : GetDefinitions()) {
    entries.emplace_back(definition.key, definition.format(settings));
  }
  return entries;
}

std::vector<std::pair<std::string, std::string>> FormatChangedSettings(const Settings& settings) {
  std::vector<std::pair<std::string, std::string>> entries;
  for (const SettingDefinition& definition : GetDefinitions()) {
    const std::string value = definition.format(settings);
    if (value != definition.format(Settings())) entries.emplace_back(definition.key, value);
  }
  return entries;
}

}  // namespace suvi
