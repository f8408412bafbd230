#include "core/link/link_terms.h"

#include <algorithm>

#include "core/config/values.h"
#include "core/link/keyed_hash.h"
#include "core/wire/byte_io.h"

namespace suvi {
namespace {

constexpr std::string_view kNoKey = "none";
constexpr size_t kRackListFieldSize = sizeof(uint16_t) + sizeof(uint32_t);

struct Term {
  std::string_view name;
  std::string value;
};

// Returns the terms of an outgoing hello, or those expected in an incoming one.
std::vector<Term> ListTerms(const SwitchConfig& config, PortIndex port, bool is_outgoing) {
  const PortConfig& link = config.ports[port];
  const auto format_ends = [is_outgoing](const auto& local, const auto& neighbor) {
    return is_outgoing ? fmt::format("{}:{}", local, neighbor)
                       : fmt::format("{}:{}", neighbor, local);
  };
  const AddressPlan& addresses = config.addresses;
  return {
      {"key_file", std::string(config.key == FabricKey{} ? kNoKey : "set")},
      {"link", format_ends(config.name, link.neighbor_name)},
      {"host_mtu", fmt::to_string(config.settings.host_mtu)},
      {"probe_period", FormatDuration(config.probe_period())},
      {"network",
       fmt::format("{}/{}", FormatIpv4Address(addresses.network), addresses.rack_prefix_length)},
      {"switch_labels", format_ends(config.label, link.neighbor_label)},
  };
}

uint32_t GetRackListHash(const SwitchConfig& config, size_t rack_count) {
  return rack_count == 0 ? 0 : config.rack_list_hashes[rack_count - 1];
}

bool HasValidMac(const Hello& hello, const FabricKey& key) {
  const auto mac =
      ComputeKeyedHash<kHelloMacSize>(key, HashPurpose::kHelloMac, {hello.authenticated_bytes});
  return crypto_verify_16(mac.data(), hello.mac.data()) == 0;
}

// Removes the first value from `terms`.
std::string TakeValue(Bytes& terms) {
  std::string value(terms.begin(), std::find(terms.begin(), terms.end(), 0));
  terms = terms.subspan(std::min(value.size() + 1, terms.size()));
  return value;
}

// The text may come from the network, so only printable ASCII is kept.
template <size_t kSize>
void CopyText(std::string_view text, std::array<char, kSize>& destination) {
  std::ranges::transform(text.substr(0, kSize - 1), destination.begin(), [](char character) {
    return character >= ' ' && character <= '~' ? character : '?';
  });
}

}  // namespace

std::vector<uint8_t> LinkTerms::BuildHello(const HelloNonces& nonces, size_t min_size,
                                           Placement receiver) const {
  std::vector<uint8_t> values;
  for (const Term& term : ListTerms(config_, port_, /*is_outgoing=*/true)) {
    values.insert(values.end(), term.value.begin(), term.value.end());
    values.push_back(0);
  }
  for (const size_t rack_count : {config_.rack_list_hashes.size(), refused_rack_count_}) {
    std::array<uint8_t, kRackListFieldSize> field;
    ByteWriter writer(field.data());
    writer.Write<uint16_t>(rack_count);
    writer.Write<uint32_t>(GetRackListHash(config_, rack_count));
    values.insert(values.end(), field.begin(), field.end());
  }
  const std::array fields{GetGeneration(), receiver.generation, receiver.address};
  const size_t field_count = receiver.generation != 0 ? fields.size() : fields[0] != 0 ? 1 : 0;
  for (const uint32_t field : std::span(fields).first(field_count)) {
    values.resize(values.size() + sizeof field);
    StoreInteger<uint32_t>(&values[values.size() - sizeof field], field);
  }
  std::vector<uint8_t> hello =
      StartHello(config_.ports[port_].neighbor_port, nonces, values, min_size);
  FinishHello(ComputeKeyedHash<kHelloMacSize>(config_.key, HashPurpose::kHelloMac, {hello}), hello);
  return hello;
}

std::optional<LinkTerms::Refusal> LinkTerms::CheckHello(const Hello& hello) {
  const auto create_refusal = [this](IgnoreReason reason, std::string_view setting,
                                     std::string_view local, std::string_view neighbor) {
    Refusal refusal{reason, {.port = port_}};
    CopyText(setting, refusal.mismatch.setting);
    CopyText(local, refusal.mismatch.local_value);
    CopyText(neighbor, refusal.mismatch.neighbor_value);
    return refusal;
  };
  if (hello.version != kWireVersion) {
    return create_refusal(IgnoreReason::kVersion, "wire_version", fmt::to_string(kWireVersion),
                          fmt::to_string(hello.version));
  }
  Bytes values = hello.terms;
  if (!HasValidMac(hello, config_.key) &&
      (config_.second_key == FabricKey{} || !HasValidMac(hello, config_.second_key))) {
    const bool has_key = config_.key != FabricKey{};
    const std::string_view other_key = has_key ? "another key file" : "a key file";
    return create_refusal(IgnoreReason::kAuthentication, "key_file",
                          has_key ? "a key file" : kNoKey,
                          TakeValue(values) == kNoKey ? kNoKey : other_key);
  }
  const std::vector<Term> terms = ListTerms(config_, port_, /*is_outgoing=*/false);
  std::vector<std::string> texts(terms.size());
  for (std::string& text : texts) text = TakeValue(values);
  ByteReader reader(values);
  ByteReader generation_reader = reader;
  generation_reader.ReadBytes(2 * kRackListFieldSize);
  const auto generation = generation_reader.Read<uint32_t>();
  const auto create_mismatch = [&](std::string_view setting, std::string_view local,
                                   std::string neighbor) {
    if (generation != GetGeneration()) neighbor += fmt::format(" in generation {}", generation);
    return create_refusal(IgnoreReason::kMismatch, setting, local, neighbor);
  };
  for (size_t index = 0; index < terms.size(); ++index) {
    if (texts[index] == terms[index].value) continue;
    return create_mismatch(terms[index].name, terms[index].value, texts[index]);
  }
  for (int index = 0; index < 2; ++index) {
    const size_t rack_count = reader.Read<uint16_t>();
    const auto hash = reader.Read<uint32_t>();
    if (rack_count > config_.rack_list_hashes.size()) continue;
    const uint32_t own_hash = GetRackListHash(config_, rack_count);
    if (hash == own_hash) continue;
    refused_rack_count_ = rack_count;
    return create_mismatch(
        "switch_labels",
        fmt::format("the first {} racks' names have hash {:08x}", rack_count, own_hash),
        fmt::format("{:08x}", hash));
  }
  if (const Placement placement{generation_reader.Read<uint32_t>(),
                                generation_reader.Read<uint32_t>()};
      placement.generation != 0) {
    Refusal refusal = create_refusal(
        IgnoreReason::kMismatch, "machine", FormatIpv4Address(config_.endpoint.address),
        fmt::format("{} since generation {}", FormatIpv4Address(placement.address),
                    placement.generation));
    refusal.placement = placement;
    return refusal;
  }
  return std::nullopt;
}

std::optional<std::vector<uint8_t>> BuildMoveNotice(const SwitchConfig& config,
                                                    const SharedRevision& revision, Bytes datagram,
                                                    MachineAddress source,
                                                    std::span<const SwitchMove> flooded_moves) {
  const auto parsed = ParseDatagram(datagram);
  const auto* hello = std::get_if<Hello>(&parsed);
  if (hello == nullptr) return std::nullopt;
  std::vector<SwitchMove> moves(flooded_moves.begin(), flooded_moves.end());
  std::ranges::copy_if(config.moves, std::back_inserter(moves), [&](const SwitchMove& move) {
    return move.placement.generation <= revision.Get().generation;
  });
  for (const auto& [label, placement] : moves) {
    const auto link = std::ranges::find(config.ports, label, &PortConfig::neighbor_label);
    if (link == config.ports.end() || placement.address == source ||
        placement.address != link->neighbor_endpoint.address) {
      continue;
    }
    LinkTerms terms(config, link - config.ports.begin(), &revision);
    if (terms.CheckHello(*hello)) continue;
    return terms.BuildHello({.is_session_ended = true, .echoed_offer = hello->nonces.offer},
                            /*min_size=*/0, placement);
  }
  return std::nullopt;
}

std::string DescribeLinkRefusal(const SwitchCounters& counters, PortIndex port,
                                std::string_view neighbor_name) {
  const LinkCounters& link = counters.links[port];
  const uint64_t number = link.mismatch_number.Get();
  if (const auto mismatch = number == 0 ? std::nullopt : counters.mismatches.Find(number - 1)) {
    return fmt::format("{} differs: {} here, {} at {}", mismatch->setting.data(),
                       mismatch->local_value.data(), mismatch->neighbor_value.data(),
                       neighbor_name);
  }
  // Size discovery ends a session when it blocks a link. A link that never ran has no MTU either.
  if (link.session_reset_count.Get() == 0 || link.underlay_mtu.Get() != 0) return {};
  return fmt::format("the network drops IP packets of 576 bytes to {}", neighbor_name);
}

}  // namespace suvi
