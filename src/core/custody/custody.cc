#include "core/custody/custody.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "base/prefetch.h"
#include "core/custody/custody_checksum.h"

namespace suvi {
namespace {

constexpr size_t kRunSizeClass = GetSizeClass(kMaxRunSize);

const CustodyHeader& GetHeader(const CustodyMemory& memory) {
  return *reinterpret_cast<const CustodyHeader*>(memory.bytes().data());
}

// Returns why a switch with `config` cannot go on from the state, or an empty string.
std::string FindIncompatibility(const SwitchConfig& config, const IdentityRecord& identity,
                                size_t max_packet_size) {
  if (identity.rack != config.id ||
      identity.gateway_address != config.addresses.GetGatewayAddress(config.id)) {
    return fmt::format("the configuration of {} changes its rack or its subnet", config.name);
  }
  if (max_packet_size <= config.settings.host_mtu) return "";
  return fmt::format("{} holds a packet of {} bytes, but host_mtu is {}", config.name,
                     max_packet_size, config.settings.host_mtu);
}

// Adds the racks and host ports of `config`, and returns the number of egress channels.
size_t ExtendIdentity(IdentityRecord& identity, const SwitchConfig& config) {
  identity.rack_count = std::max<size_t>(identity.rack_count, config.addresses.rack_count());
  identity.host_port_count = std::max<size_t>(identity.host_port_count, config.host_ports.size());
  return size_t{identity.rack_count} * identity.host_port_count;
}

// Allocates the free chunks that the delivery log of a start with `config` takes.
void AllocateDeliveryChunks(const SwitchConfig& config, CustodyMemory& memory,
                            const CustodyContents& contents) {
  constexpr size_t kRecordsPerChunk = kSlotsPerChunk[kDeliverySizeClass];
  IdentityRecord identity = GetHeader(memory).identity;
  const size_t record_count =
      std::max(ExtendIdentity(identity, config) + contents.extra_delivery_record_count,
               contents.delivery_slots.size());
  const size_t capacity = contents.chunk_indexes[kDeliverySizeClass].size() * kRecordsPerChunk;
  if (record_count <= capacity) return;
  std::vector<bool> is_used(memory.bytes().size() / kChunkSize);
  for (const std::vector<uint32_t>& indexes : contents.chunk_indexes) {
    for (const size_t index : indexes) is_used[index] = true;
  }
  // SlotPool takes the lowest free chunks, and one of them may go to packets.
  size_t missing_count = (record_count - capacity + kRecordsPerChunk - 1) / kRecordsPerChunk + 1;
  for (size_t index = 1; index < is_used.size() && missing_count > 0; ++index) {
    if (is_used[index]) continue;
    if (!memory.Allocate(index * kChunkSize)) break;
    --missing_count;
  }
  if (missing_count > 0) throw OperationError(Custody::kNoSpaceMessage);
}

}  // namespace

Custody::Custody(const SwitchConfig& config, SwitchCounters& counters, CustodyMemory& memory,
                 Incarnation new_incarnation, TimePoint now)
    : memory_(memory),
      header_(*reinterpret_cast<CustodyHeader*>(memory.bytes().data())),
      counters_(counters),
      full_size_class_(GetSizeClass(config.settings.host_mtu)),
      transaction_(memory, counters),
      slots_(memory, transaction_) {
  counters.RedoLastCommit();
  IdentityRecord identity{.clock_origin = now,
                          .incarnation = new_incarnation,
                          .gateway_address = config.addresses.GetGatewayAddress(config.id),
                          .rack = config.id};
  try {
    Recover(config);
    is_recovered_ = true;
    identity = header_.identity;
  } catch (const CustodyError& error) {
    if (counters.commits.count.Get() > 0) discard_reason_ = error.what();
    StartEmpty();
    // Until the identity is committed, a further start repeats what is left of this.
    for (HostPortCounters& port : counters.host_ports) {
      if (port.GetInCustody() == 0) continue;
      transaction_.Count(port.given_up, port.GetInCustody());
      transaction_.Commit();
    }
    transaction_.Count(counters.unconfirmed[LossReason::kIngressCrash], counters.GetInCustody());
  }
  // The identity never shrinks, so every later start would need this space too.
  const size_t channel_count = ExtendIdentity(identity, config);
  if (is_recovered_ && !slots_.Reserve(kDeliverySizeClass, channel_count)) {
    throw OperationError(kNoSpaceMessage);
  }
  transaction_.Write(&header_.identity, identity);
  transaction_.Commit();
  // Without it, the ToR still delivers, and accepts packets once there is space.
  ReservePacketSlots();
}

void Custody::ReservePacketSlots() {
  slots_.Reserve(full_size_class_, slots_.GetUsedCount(full_size_class_) + GetSpareSlotCount() + 1);
}

void Custody::Recover(const SwitchConfig& config) {
  transaction_.RollBack();
  contents_ = ScanCustody(memory_, transaction_.digest());
  slots_.Restore(contents_);
  VerifyChecksums();
  const std::string reason =
      FindIncompatibility(config, header_.identity, contents_.max_packet_size);
  if (!reason.empty()) throw CustodyError(reason);
}

// The digest has confirmed the records, and so the sizes in them.
void Custody::VerifyChecksums() const {
  for (const Slot slot : contents_.packet_slots) {
    const auto record = LoadRecord<PacketRecord>(slots_.GetRecord(slot));
    if (record.ip_size > 0 &&
        HashStoredBytes(slots_.GetPacket(slot), record.ip_size) != record.checksum) {
      throw CustodyError("a packet differs from its checksum");
    }
  }
  const WriteRecord& write = header_.write;
  if (write.frame_count > 0 &&
      HashStoredBytes(&header_.frames, write.frame_count * sizeof(FrameEntry)) != write.checksum) {
    throw CustodyError("the list of written frames differs from its checksum");
  }
}

void Custody::StartEmpty() {
  memory_.Release(0, memory_.bytes().size() / kChunkSize * kChunkSize);
  if (!memory_.Allocate(0)) throw OperationError(kNoSpaceMessage);
  contents_ = {};
  slots_.Restore(contents_);
  transaction_.StartEmpty();
}

void Custody::CheckHandover(const SwitchConfig& config, const InheritedState& state) {
  if (!state.connections || state.connections->empty()) return;
  if (!config.is_tor()) {
    throw OperationError("the configuration of " + config.name + " removes all its host ports");
  }
  size_t max_packet_size = 0;
  try {
    const CustodyContents contents = ScanCustody(*state.memory, std::nullopt);
    max_packet_size = contents.max_packet_size;
    AllocateDeliveryChunks(config, *state.memory, contents);
  } catch (const CustodyError& error) {
    throw OperationError(
        fmt::format("cannot read the stored state of {}: {}", config.name, error.what()));
  }
  for (const HostConnectionState& connection : *state.connections) {
    max_packet_size = std::max<size_t>(max_packet_size, connection.max_packet_size);
  }
  const std::string reason =
      FindIncompatibility(config, GetHeader(*state.memory).identity, max_packet_size);
  if (!reason.empty()) throw OperationError(reason);
}

bool Custody::ReserveRunSlot() {
  if (slots_.HasFreeSlot(kRunSizeClass)) return true;
  const bool has_chunk = slots_.AddChunk(kRunSizeClass);
  transaction_.Commit();
  return has_chunk;
}

Slot Custody::AllocatePacketSlot(size_t ip_size) {
  size_t size_class = GetSizeClass(ip_size);
  if (!slots_.HasFreeSlot(size_class) && !slots_.AddChunk(size_class)) {
    size_class = size_class > full_size_class_ ? kRunSizeClass : full_size_class_;
  }
  const Slot slot = slots_.Allocate(size_class);
  if (size_class == full_size_class_ && LacksSpareSlots()) slots_.AddChunk(size_class);
  return slot;
}

void Custody::PrefetchNextSlot(size_t size_class, size_t ip_size) const {
  // Zen 3 would drop the rest of a longer burst; see LoadBytes.
  constexpr size_t kMaxSize = 22 * kCacheLineSize;
  if (!slots_.HasFreeSlot(size_class)) return;
  const Slot slot = slots_.GetNextSlot(size_class);
  PrefetchLine(slots_.GetRecord(slot));
  PrefetchBytes(slots_.GetPacket(slot), std::min(ip_size, kMaxSize));
}

void Custody::PrefetchCommitState() const {
  PrefetchObject(*this);
  PrefetchBytes(&header_, offsetof(CustodyHeader, top_chunks));
  PrefetchBytes(&header_.frames, 2 * kCacheLineSize);
}

void Custody::ReleaseUnusedMemory() {
  // A port can hold runs that it has read under ReserveRunSlot, and no space may be left to regrow.
  if (slots_.HasFreeSlot(kRunSizeClass)) {
    slots_.Reserve(kRunSizeClass, slots_.GetNextSlot(kRunSizeClass).index + 1);
  }
  ReservePacketSlots();
  slots_.ReleaseUnusedMemory();
}

}  // namespace suvi
