#include "core/link/datagram_protector.h"

#include <algorithm>

#include "core/link/keyed_hash.h"
#include "core/wire/byte_io.h"

namespace suvi {
namespace {

constexpr size_t kTokenSize = kDatagramHeaderSize - kFixedHeaderSize;
// The authenticator of a sealed datagram is the synthetic part of its nonce, and then its tag.
constexpr size_t kSyntheticNonceSize = crypto_shorthash_BYTES;
constexpr size_t kTagOffset = kFixedHeaderSize + kSyntheticNonceSize;
static_assert(kTagOffset + sizeof(AesGcm::Tag) == kSealedHeaderSize);

// Its first 4 bytes are unique for a key, and never all zero: byte 1 of a datagram holds its kind.
AesGcm::Nonce MakeNonce(uint64_t sequence, Bytes datagram) {
  static_assert(DatagramProtector::kSequencesPerKey <= 1 << 24);
  AesGcm::Nonce nonce{};
  StoreInteger<uint32_t>(nonce.data(), sequence % DatagramProtector::kSequencesPerKey);
  nonce[0] = datagram[1];
  std::copy_n(&datagram[kFixedHeaderSize], kSyntheticNonceSize, &nonce[sizeof(uint32_t)]);
  return nonce;
}

}  // namespace

Protection SelectProtection(const SwitchConfig& config, PortIndex port) {
  if (!config.IsRemote(port)) return Protection::kToken;
  return config.key == FabricKey{} ? Protection::kChecksum : Protection::kSealed;
}

void DatagramProtector::StartSession(const SessionSecret& secret) {
  secret_ = secret;
  key_index_.reset();
  const auto hash = ComputeKeyedHash<16>(secret, HashPurpose::kHeaderMask, {});
  session_hint_ = hash.back() % kSessionHintCount;
  sequence_mask_ = protection_ == Protection::kToken ? 0 : LoadInteger<uint32_t>(hash.data());
}

void DatagramProtector::WriteHeader(DatagramKind kind, uint64_t sequence,
                                    uint16_t continuation_size, uint8_t* destination) const {
  WriteRecordsHeader(receiver_port_,
                     {kind, session_hint_, MaskSequence(sequence), continuation_size}, destination);
  if (protection_ == Protection::kToken) {
    std::copy_n(secret_.begin(), kTokenSize, destination + kFixedHeaderSize);
  }
}

void DatagramProtector::Protect(uint64_t sequence, MutableBytes datagram) {
  uint8_t* authenticator = &datagram[kFixedHeaderSize];
  if (protection_ == Protection::kChecksum) {
    StoreInteger<uint64_t>(authenticator, ComputeDatagramChecksum(sequence, datagram));
  } else if (protection_ == Protection::kSealed) {
    SelectKey(sequence);
    WriteSyntheticNonce(datagram);
    const AesGcm::Tag tag =
        cipher_->Encrypt(MakeNonce(sequence, datagram), datagram.first(kFixedHeaderSize),
                         datagram.subspan(kSealedHeaderSize));
    std::ranges::copy(tag, &datagram[kTagOffset]);
  }
}

std::optional<Bytes> DatagramProtector::Open(uint64_t sequence, Bytes datagram,
                                             std::vector<uint8_t>& buffer) {
  if (datagram.size() <= header_size()) return std::nullopt;
  const uint8_t* authenticator = &datagram[kFixedHeaderSize];
  Bytes payload = datagram.subspan(header_size());
  bool is_valid = false;
  if (protection_ == Protection::kToken) {
    is_valid = std::equal(authenticator, authenticator + kTokenSize, secret_.begin());
  } else if (protection_ == Protection::kChecksum) {
    is_valid = LoadInteger<uint64_t>(authenticator) == ComputeDatagramChecksum(sequence, datagram);
  } else {
    if (buffer.size() < payload.size()) buffer.resize(payload.size());
    SelectKey(sequence);
    const AesGcm::Tag tag = cipher_->Decrypt(
        MakeNonce(sequence, datagram), datagram.first(kFixedHeaderSize), payload, buffer.data());
    is_valid = crypto_verify_16(tag.data(), &datagram[kTagOffset]) == 0;
    payload = Bytes(buffer).first(payload.size());
  }
  return is_valid ? std::optional(payload) : std::nullopt;
}

IgnoreReason DatagramProtector::GetFailureReason() const {
  if (protection_ == Protection::kToken) return IgnoreReason::kSession;
  return protection_ == Protection::kSealed ? IgnoreReason::kAuthentication
                                            : IgnoreReason::kChecksum;
}

uint64_t DatagramProtector::ComputeDatagramChecksum(uint64_t sequence, Bytes datagram) const {
  const uint64_t seed = LoadInteger<uint64_t>(secret_.data()) ^ (sequence >> 32);
  return ComputeChecksum(datagram.subspan(header_size()),
                         ComputeChecksum(datagram.first(kFixedHeaderSize), seed));
}

void DatagramProtector::SelectKey(uint64_t sequence) {
  const uint64_t key_index = sequence / kSequencesPerKey;
  if (key_index == key_index_) return;
  std::array<uint8_t, sizeof key_index> index_bytes{};
  StoreInteger<uint64_t>(index_bytes.data(), key_index);
  cipher_ = AesGcm::Create(ComputeKeyedHash<32>(secret_, HashPurpose::kCipherKey, {index_bytes}));
  nonce_key_ = ComputeKeyedHash<sizeof nonce_key_>(secret_, HashPurpose::kNonceKey, {index_bytes});
  key_index_ = key_index;
}

// SipHash of the header and of the payload's GMAC. The GMAC is only a fast universal hash here: it
// has a nonce that no datagram uses, and never leaves this function.
void DatagramProtector::WriteSyntheticNonce(MutableBytes datagram) const {
  const AesGcm::Tag hash = cipher_->Encrypt({}, datagram.subspan(kSealedHeaderSize), {});
  std::array<uint8_t, kFixedHeaderSize + sizeof hash> input{};
  std::ranges::copy(hash, std::copy_n(datagram.begin(), kFixedHeaderSize, input.begin()));
  crypto_shorthash(&datagram[kFixedHeaderSize], input.data(), input.size(), nonce_key_.data());
}

}  // namespace suvi
