#include "core/config/values.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <span>

namespace suvi {
namespace {

struct Unit {
  std::string_view name;
  double scale;
};

constexpr auto kRatePrefixes =
    std::to_array<Unit>({{"", 1}, {"k", 1e3}, {"M", 1e6}, {"G", 1e9}, {"T", 1e12}});
constexpr auto kRateSuffixes =
    std::to_array<std::string_view>({"bit/s", "bits/s", "bits", "bit", "bps", "b/s"});
constexpr auto kTimeUnits = std::to_array<Unit>({{"ns", 1},
                                                 {"us", 1e3},
                                                 {"ms", 1e6},
                                                 {"s", 1e9},
                                                 {"\u00b5s", 1e3},
                                                 {"\u03bcs", 1e3},
                                                 {"sec", 1e9},
                                                 {"min", 60e9},
                                                 {"h", 3600e9}});
constexpr auto kSizeUnits = std::to_array<Unit>({{"B", 1},
                                                 {"KB", 1e3},
                                                 {"MB", 1e6},
                                                 {"GB", 1e9},
                                                 {"TB", 1e12},
                                                 {"KiB", 0x1p10},
                                                 {"MiB", 0x1p20},
                                                 {"GiB", 0x1p30},
                                                 {"TiB", 0x1p40}});
constexpr double kMaxBitsPerSecond = 1e14;
constexpr double kMaxNanoseconds = 10 * 86400e9;
constexpr std::chrono::seconds kMaxLinkDelay{10};
// Every integer below this is exact in a double.
constexpr double kExactIntegerLimit = 0x1p53;

struct Quantity {
  double number = 0;
  std::string_view unit;
};

[[noreturn]] void ThrowBadValue(std::string_view text, std::string_view expected) {
  throw InputError(fmt::format("expected {}, got {}", expected, Quote(text)));
}

Quantity SplitQuantity(std::string_view text, std::string_view expected) {
  std::string_view rest = Trim(text);
  if (rest.starts_with('+')) rest.remove_prefix(1);
  double number = 0;
  const auto [end, error] = std::from_chars(rest.data(), rest.data() + rest.size(), number);
  if (error != std::errc() || !std::isfinite(number)) ThrowBadValue(text, expected);
  if (number < 0) ThrowBadValue(text, "a value that is not negative");
  return {std::abs(number), Trim(rest.substr(end - rest.data()))};
}

std::optional<double> FindScale(std::span<const Unit> units, std::string_view name) {
  for (const Unit& unit : units) {
    if (unit.name.size() != name.size()) continue;
    if (unit.name == name || ToLower(unit.name) == ToLower(name)) return unit.scale;
  }
  return std::nullopt;
}

std::optional<uint64_t> ParseDigits(std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

// For a quantity whose unit has no fractions, so that 1.500 may well mean 1500.
void RefuseDigitGroups(std::string_view text) {
  const bool has_exponent = text.find_first_of("eE") != std::string_view::npos;
  if (!has_exponent && HasDigitGroups(GetMantissa(text), '.')) ThrowAmbiguousNumber(text, '.');
}

// `units` are in ascending order of scale.
std::string FormatQuantity(double value, std::span<const Unit> units) {
  Unit best = units.front();
  for (const Unit& unit : units) {
    if (value >= unit.scale) best = unit;
  }
  return fmt::format("{}{}", value / best.scale, best.name);
}

}  // namespace

std::string_view GetMantissa(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t+"), text.size()));
  text = text.substr(0, text.find_first_not_of("0123456789 ,."));
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

bool HasDigitGroups(std::string_view text, char separator) {
  if (text.size() < 5 || text.size() % 4 == 0 || text.front() == '0') return false;
  for (size_t index = 0; index < text.size(); ++index) {
    const bool is_digit = text[index] >= '0' && text[index] <= '9';
    if ((text.size() - index) % 4 == 0 ? text[index] != separator : !is_digit) return false;
  }
  return true;
}

void ThrowAmbiguousNumber(std::string_view text, char separator) {
  throw InputError(
      fmt::format("{} is ambiguous: '{}' may group digits or mark decimals; write the number "
                  "without digit groups, and with fewer or more than three decimals",
                  Quote(text), separator));
}

double ParseNumber(std::string_view text) {
  const Quantity quantity = SplitQuantity(text, "a number");
  if (!quantity.unit.empty()) ThrowBadValue(text, "a number");
  return quantity.number;
}

uint64_t ParseInteger(std::string_view text, uint64_t minimum, uint64_t maximum) {
  std::optional<uint64_t> value = ParseDigits(Trim(text));
  if (!value) {
    RefuseDigitGroups(text);
    const auto [number, unit] = SplitQuantity(text, "an integer");
    if (!unit.empty() || number != std::floor(number)) ThrowBadValue(text, "an integer");
    if (number < kExactIntegerLimit) value = static_cast<uint64_t>(number);
  }
  if (!value || *value < minimum || *value > maximum) {
    ThrowBadValue(text, fmt::format("an integer from {} to {}", minimum, maximum));
  }
  return *value;
}

double ParseFraction(std::string_view text) {
  constexpr std::string_view kExpected = "a fraction from 0 to 1, or a percentage such as 25%";
  const auto [number, unit] = SplitQuantity(text, kExpected);
  const double fraction = unit == "%" ? number / 100 : number;
  if ((!unit.empty() && unit != "%") || fraction > 1) ThrowBadValue(text, kExpected);
  return fraction;
}

bool ParseBoolean(std::string_view text) {
  const std::string name = NormalizeName(text);
  if (name == "true" || name == "yes" || name == "on" || name == "1") return true;
  if (name == "false" || name == "no" || name == "off" || name == "0") return false;
  ThrowBadValue(text, "true or false");
}

Rate ParseRate(std::string_view text, UnitRule rule) {
  constexpr std::string_view kExpected = "a rate in bits per second, such as 100Mbit or 2.5Gbit";
  const auto [number, unit] = SplitQuantity(text, kExpected);
  // In a unit such as MBPS, the capital B can mean bytes.
  const size_t byte_index = unit.rfind('B');
  const std::string time_unit =
      byte_index == std::string::npos ? "" : ToLower(unit.substr(byte_index + 1));
  const bool is_byte_rate = time_unit == "ps" || time_unit == "/s";
  if (is_byte_rate || (unit.empty() && rule == UnitRule::kRequired)) ThrowBadValue(text, kExpected);

  std::string prefix = ToLower(unit);
  for (const std::string_view suffix : kRateSuffixes) {
    if (!prefix.ends_with(suffix)) continue;
    prefix.resize(prefix.size() - suffix.size());
    break;
  }
  const std::optional<double> scale = FindScale(kRatePrefixes, prefix);
  if (!scale) ThrowBadValue(text, kExpected);
  if (*scale == 1) RefuseDigitGroups(text);
  const double value = std::round(number * *scale);
  if (value < 1 || value > kMaxBitsPerSecond) ThrowBadValue(text, "a rate from 1bit to 100Tbit");
  return Rate::FromBitsPerSecond(value);
}

std::string FormatRate(Rate rate) {
  return FormatQuantity(std::round(rate.bits_per_second()), kRatePrefixes) + "bit";
}

Duration ParseDuration(std::string_view text, UnitRule rule) {
  const std::string_view expected = rule == UnitRule::kRequired
                                        ? "a time with a unit, such as 500us, 10ms or 2s"
                                        : "a time, such as 0.5 (seconds) or 500ms";
  const auto [number, unit] = SplitQuantity(text, expected);
  const bool is_in_seconds = unit.empty() && (rule == UnitRule::kOptional || number == 0);
  const std::optional<double> scale = is_in_seconds ? 1e9 : FindScale(kTimeUnits, unit);
  if (!scale) ThrowBadValue(text, expected);
  if (*scale == 1) RefuseDigitGroups(text);
  if (number * *scale > kMaxNanoseconds) ThrowBadValue(text, "a time of at most 10 days");
  return Duration(std::llround(number * *scale));
}

std::string FormatDuration(Duration duration) {
  if (duration == Duration::zero()) return "0s";
  return FormatQuantity(static_cast<double>(duration.count()), std::span(kTimeUnits).first(4));
}

Duration ParseLinkDelay(std::string_view text, UnitRule rule) {
  const Duration delay = ParseDuration(text, rule);
  if (delay > kMaxLinkDelay) ThrowBadValue(text, "a link delay of at most 10s");
  return delay;
}

uint64_t ParseSize(std::string_view text) {
  if (const std::optional<uint64_t> byte_count = ParseDigits(Trim(text))) return *byte_count;
  constexpr std::string_view kExpected = "a size in bytes, such as 1400, 32KB or 1MiB";
  const auto [number, unit] = SplitQuantity(text, kExpected);
  if (unit.empty()) return ParseInteger(text);
  const std::optional<double> scale = FindScale(kSizeUnits, unit);
  if (!scale) ThrowBadValue(text, kExpected);
  if (*scale == 1) RefuseDigitGroups(text);
  if (number * *scale >= kExactIntegerLimit) ThrowBadValue(text, "a size below 9000TB");
  return std::llround(number * *scale);
}

std::string FormatSize(uint64_t byte_count) {
  if (byte_count % 1000 != 0 || static_cast<double>(byte_count) >= 1e15) {
    return fmt::to_string(byte_count);
  }
  return FormatQuantity(static_cast<double>(byte_count), std::span(kSizeUnits).first(5));
}

Ipv4Address ParseIpv4Address(std::string_view text) {
  in_addr address{};
  if (inet_pton(AF_INET, std::string(Trim(text)).c_str(), &address) != 1) {
    ThrowBadValue(text, "an IPv4 address, such as 10.0.0.1");
  }
  return ntohl(address.s_addr);
}

std::string FormatIpv4Address(Ipv4Address address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 0xff, address >> 8 & 0xff,
                     address & 0xff);
}

IpAddress ParseIpAddress(std::string_view text) {
  if (text.find(':') == std::string_view::npos) return ParseIpv4Address(text);
  std::array<uint64_t, 2> halves{};
  const bool is_valid = inet_pton(AF_INET6, std::string(Trim(text)).c_str(), halves.data()) == 1;
  const IpAddress address = IpAddress::FromHalves(be64toh(halves[0]), be64toh(halves[1]));
  if (!is_valid || address.is_ipv4()) ThrowBadValue(text, "an IPv6 address, such as fd00::2");
  return address;
}

std::string FormatIpAddress(IpAddress address) {
  if (address.is_ipv4()) return FormatIpv4Address(address.ipv4());
  const std::array<uint64_t, 2> halves = {htobe64(address.high), htobe64(address.low)};
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET6, halves.data(), text.data(), text.size());
}

IpPrefix ParseIpPrefix(std::string_view text) {
  const size_t slash = text.find('/');
  if (slash == std::string_view::npos) {
    ThrowBadValue(text, text.find(':') == std::string_view::npos ? "a network such as 10.0.0.0/8"
                                                                 : "a network such as fd00::/48");
  }
  const IpAddress address = ParseIpAddress(text.substr(0, slash));
  const int length = static_cast<int>(ParseInteger(text.substr(slash + 1), 0, address.bit_count()));
  if (address.GetFirstOfPrefix(length) != address) {
    throw InputError(fmt::format("{} has bits set beyond its prefix", Quote(text)));
  }
  return {address, length};
}

std::string FormatIpPrefix(IpPrefix prefix) {
  return fmt::format("{}/{}", FormatIpAddress(prefix.address), prefix.length);
}

std::string FormatEndpoint(Endpoint endpoint) {
  return fmt::format("{}:{}", FormatIpv4Address(endpoint.address), endpoint.port);
}

std::string FormatMacAddress(const MacAddress& address) {
  return fmt::format("{:02x}", fmt::join(address, ":"));
}

}  // namespace suvi
