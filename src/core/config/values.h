// Text forms of numbers, rates, times, sizes and addresses, independent of the locale.
//
// Each Parse function ignores surrounding whitespace and the letter case of a unit, accepts only
// finite values that are not negative, and throws an InputError that quotes the text. Each Format
// function returns text that parses back to the same value.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/counter.h"
#include "base/errors.h"
#include "base/text.h"
#include "core/config/switch_config.h"

namespace suvi {

// Whether a number without a unit is an error, or is in bit/s or seconds. Zero never needs a unit.
enum class UnitRule : uint8_t { kRequired, kOptional };

// Returns the leading digits and separators of `text`: no sign, exponent or unit.
std::string_view GetMantissa(std::string_view text);
// Whether `text` is like 1,400 or 12.345.678, with `separator` between groups of three digits.
bool HasDigitGroups(std::string_view text, char separator);
// Throws an InputError, which says that `separator` may group digits or mark decimals in `text`.
[[noreturn]] void ThrowAmbiguousNumber(std::string_view text, char separator);

double ParseNumber(std::string_view text);
// Accepts "1000", "1e3" and "1000.0"; the result lies in [minimum, maximum].
uint64_t ParseInteger(std::string_view text, uint64_t minimum = 0, uint64_t maximum = UINT64_MAX);
// Accepts "0.25" and "25%"; the result lies in [0, 1].
double ParseFraction(std::string_view text);
bool ParseBoolean(std::string_view text);

// Accepts "100Mbit", "2.5 Gbit/s" and "10Mbps"; the result lies in [1 bit/s, 100 Tbit/s].
Rate ParseRate(std::string_view text, UnitRule rule = UnitRule::kRequired);
std::string FormatRate(Rate rate);

// Accepts the units ns, us, ms, s, min and h, up to 10 days.
Duration ParseDuration(std::string_view text, UnitRule rule = UnitRule::kRequired);
std::string FormatDuration(Duration duration);
// ParseDuration, up to 10 seconds.
Duration ParseLinkDelay(std::string_view text, UnitRule rule = UnitRule::kRequired);

// Accepts a byte count, or the units B, KB, MB, GB, TB (powers of 1,000) and KiB to TiB.
uint64_t ParseSize(std::string_view text);
std::string FormatSize(uint64_t byte_count);

Ipv4Address ParseIpv4Address(std::string_view text);
std::string FormatIpv4Address(Ipv4Address address);
// These take either family. IPv6 is written as in RFC 5952.
IpAddress ParseIpAddress(std::string_view text);
std::string FormatIpAddress(IpAddress address);
// Accepts any prefix length.
IpPrefix ParseIpPrefix(std::string_view text);
std::string FormatIpPrefix(IpPrefix prefix);
std::string FormatEndpoint(Endpoint endpoint);
std::string FormatMacAddress(const MacAddress& address);

// Returns the enumerator whose name equals `text` after NormalizeName. `kind` names the enum in the
// error message.
template <typename Enum>
Enum ParseEnum(std::string_view text, std::string_view kind) {
  const std::string name = NormalizeName(text);
  for (size_t index = 0; index < kEnumNames<Enum>.size(); ++index) {
    if (NormalizeName(kEnumNames<Enum>[index]) == name) return static_cast<Enum>(index);
  }
  throw InputError(fmt::format("unknown {} {}; expected one of {}", kind, Quote(text),
                               fmt::join(kEnumNames<Enum>, ", ")));
}

}  // namespace suvi
