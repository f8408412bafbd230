#include <gcrypt.h>

#include <set>

#include "connection_pair.h"
#include "core/link/keyed_hash.h"
#include "core/wire/byte_io.h"

namespace suvi {
namespace {

class ProtectionTest : public testing::TestWithParam<Protection> {};

TEST_P(ProtectionTest, CountsEveryFlippedBitTruncationAndReplay) {
  ConnectionPair pair(GetParam());
  pair.RunPeriods(2);
  LinkEnd& receiver = *pair.right;
  receiver.records.clear();
  const Buffer record = MakeRecord(300);
  const Buffer datagram = pair.left->Transmit(false, record).at(0);
  for (size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    Buffer damaged = datagram;
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(receiver.Receive(damaged)) << bit;
  }
  for (size_t size = 0; size <= datagram.size() + 20; ++size) {
    Buffer resized = datagram;
    resized.resize(size);
    EXPECT_EQ(receiver.Receive(resized), size == datagram.size()) << size;
  }
  EXPECT_FALSE(receiver.Receive(datagram));
  EXPECT_EQ(receiver.records, std::vector<Buffer>(1, record));
  EXPECT_EQ(receiver.ignored()[IgnoreReason::kReplay].Get(), 1);
  EXPECT_EQ(receiver.ignored().GetTotal(), 9 * datagram.size() + 21);
}

TEST_P(ProtectionTest, CarriesRecordsThatSpanDatagrams) {
  ConnectionPair pair(GetParam());
  pair.RunPeriods(2);
  for (const size_t size : {7, 1445, 1446, 1447, 1454, 1455, 9000, 65535}) {
    EXPECT_TRUE(pair.CarriesRecords(size)) << size;
  }
}

// The steps stand for losses during long pauses. They cross changes of the key, and wraps of the 32
// bits on the wire.
TEST_P(ProtectionTest, SequenceSurvivesWrapsAndRejectsEveryEarlierDatagram) {
  DatagramProtector sender(GetParam(), 0);
  DatagramProtector receiver(GetParam(), 0);
  sender.StartSession({1});
  receiver.StartSession({1});
  ReplayWindow window;
  Buffer buffer;
  const auto receive = [&](const Buffer& datagram) {
    const auto header = std::get<RecordsHeader>(ParseDatagram(datagram));
    const uint64_t sequence = window.ExpandSequence(header.sequence);
    return receiver.Open(sequence, datagram, buffer) && window.RegisterSequence(sequence);
  };
  const auto build_datagram = [&](uint64_t sequence) {
    Buffer datagram(100);
    sender.WriteHeader(DatagramKind::kRecords, sequence, 0, datagram.data());
    sender.Protect(sequence, datagram);
    return datagram;
  };

  std::vector<Buffer> history;
  constexpr uint64_t kStep = uint64_t{1} << 30;
  for (uint64_t boundary = kStep; boundary <= 13 * kStep; boundary += kStep) {
    for (const uint64_t sequence : {boundary - 3, boundary + 1, boundary - 1, boundary}) {
      history.push_back(build_datagram(sequence));
      EXPECT_TRUE(receive(history.back())) << sequence;
    }
    EXPECT_FALSE(receive(build_datagram(boundary + 1 - ReplayWindow::kSize)));
    EXPECT_TRUE(receive(build_datagram(boundary + 2 - ReplayWindow::kSize)));
    for (const Buffer& datagram : history) EXPECT_FALSE(receive(datagram));
  }
  EXPECT_EQ(window.missing_count(), 12 * kStep + ReplayWindow::kSize - uint64_t{13} * 5);
}

INSTANTIATE_TEST_SUITE_P(BetweenMachines, ProtectionTest,
                         testing::Values(Protection::kChecksum, Protection::kSealed));

// Equal plaintext blocks would give equal ciphertext under a repeated key and nonce.
TEST(SealingTest, NoCiphertextBlockRepeatsAcrossDirectionsAndSessions) {
  constexpr size_t kBlockSize = 16;
  ConnectionPair pair;
  std::set<Buffer> blocks;
  pair.is_delivered = [&](const Buffer& datagram, const LinkEnd& /*receiver*/) {
    if (IsHello(datagram)) return true;
    for (Bytes rest = Bytes(datagram).subspan(kSealedHeaderSize); rest.size() >= kBlockSize;
         rest = rest.subspan(kBlockSize)) {
      EXPECT_TRUE(blocks.emplace(rest.begin(), rest.begin() + kBlockSize).second);
    }
    return datagram.size() < 1000;
  };
  for (int session = 0; session < 3; ++session) {
    pair.RunPeriods(50, 3000);
    pair.left->connection.EndSession();
  }
  EXPECT_GT(blocks.size(), 10000);
}

TEST(SealingTest, KindsWithEqualSequencesHaveDifferentNonces) {
  DatagramProtector protector(Protection::kSealed, 0);
  protector.StartSession({1});
  std::set<Buffer> ciphertexts;
  for (const DatagramKind kind : {DatagramKind::kRecords, DatagramKind::kSizeMessage}) {
    Buffer datagram(100);
    protector.WriteHeader(kind, 5, 0, datagram.data());
    protector.Protect(5, datagram);
    ciphertexts.emplace(datagram.begin() + kSealedHeaderSize, datagram.end());
  }
  EXPECT_EQ(ciphertexts.size(), 2);
}

// The authenticated header alone makes the ciphertexts of two kinds differ, so this test decrypts.
TEST(SealingTest, NonceIsTheKindAndTheSequence) {
  const SessionSecret secret{1};
  DatagramProtector protector(Protection::kSealed, 0);
  protector.StartSession(secret);
  const auto key =
      ComputeKeyedHash<32>(secret, HashPurpose::kCipherKey, {Buffer(sizeof(uint64_t))});
  for (const DatagramKind kind : {DatagramKind::kRecords, DatagramKind::kSizeMessage}) {
    Buffer datagram(100);
    protector.WriteHeader(kind, 5, 0, datagram.data());
    protector.Protect(5, datagram);
    std::array<uint8_t, 12> nonce{datagram[1]};
    StoreInteger<uint64_t>(&nonce[4], 5);
    gcry_cipher_hd_t cipher = nullptr;
    ASSERT_EQ(gcry_cipher_open(&cipher, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_GCM_SIV, 0), 0);
    gcry_cipher_setkey(cipher, key.data(), key.size());
    gcry_cipher_setiv(cipher, nonce.data(), nonce.size());
    gcry_cipher_authenticate(cipher, datagram.data(), kFixedHeaderSize);
    gcry_cipher_ctl(cipher, GCRYCTL_SET_DECRYPTION_TAG, &datagram[kFixedHeaderSize],
                    kSealedHeaderSize - kFixedHeaderSize);
    EXPECT_EQ(gcry_cipher_decrypt(cipher, &datagram[kSealedHeaderSize],
                                  datagram.size() - kSealedHeaderSize, nullptr, 0),
              0);
    gcry_cipher_close(cipher);
  }
}

// Two processes that are restored from one memory snapshot use the same key and sequences.
TEST(SealingTest, RepeatedSequenceRevealsNoCommonPartOfTwoPayloads) {
  constexpr size_t kSize = 1000;
  std::array<Buffer, 2> datagrams = {Buffer(kSize), Buffer(kSize)};
  datagrams[1].back() = 1;
  for (Buffer& datagram : datagrams) {
    DatagramProtector protector(Protection::kSealed, 0);
    protector.StartSession({1});
    protector.WriteHeader(DatagramKind::kRecords, 5, 0, datagram.data());
    protector.Protect(5, datagram);
  }
  size_t equal_count = 0;
  for (size_t offset = kSealedHeaderSize; offset < kSize; ++offset) {
    if (datagrams[0][offset] == datagrams[1][offset]) ++equal_count;
  }
  // One in 256 bytes is equal by chance.
  EXPECT_LT(equal_count, kSize / 50);
}

TEST(SealingTest, LinkWithinOneMachineSendsNothingExtra) {
  SwitchConfig left = MakeLinkConfig(0, Protection::kToken);
  SwitchConfig right = MakeLinkConfig(1, Protection::kToken);
  left.key[0] = right.key[0] = 1;
  ConnectionPair pair(left, right);
  pair.RunPeriods(2);
  const Buffer record = MakeRecord(1000);
  for (int period = 0; period < 50; ++period) {
    const std::vector<Buffer> datagrams = pair.left->Transmit(true, record);
    ASSERT_EQ(datagrams.size(), 1);
    EXPECT_EQ(Buffer(datagrams[0].begin() + kDatagramHeaderSize, datagrams[0].end()), record);
  }
}

}  // namespace
}  // namespace suvi
