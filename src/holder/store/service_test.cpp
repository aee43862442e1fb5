#include "holder/store/service.h"

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "common/base/fault.h"
#include "common/net/authority.h"
#include "common/net/grant.h"
#include "common/protocol/lost_tokens.h"
#include "common/tiles/tile_index.h"
#include "holder/store/copier.h"
#include "holder/store/note_file.h"
#include "holder/store/sample_parts.h"
#include "image/packing/block_packer.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

auto fails_as(FaultKind kind) { return testing::Throws<Fault>(testing::Field(&Fault::kind, kind)); }

NodeConfig holder_config(const Authority& authority, const fs::path& dir, const std::string& name) {
  NodeConfig config{
      .name = name, .role = Role::holder, .group = "g", .data_dir = dir / name, .keys_dir = dir / (name + "-keys")};
  config.log_level = "error";
  fs::create_directories(config.keys_dir);
  CredentialFiles::of_cluster(config.keys_dir).save(authority.issue({name, Role::holder, "g"}));
  return config;
}

// A holder's storage, with its loop on a thread of its own.
struct TestHolder {
  explicit TestHolder(const NodeConfig& config) : node(config), store(StoreOptions{config.data_dir}) {
    source.set_name(config.name);
    source.set_address(node.endpoint().listen("127.0.0.1:0", {Role::gateway, Role::holder, Role::anonymous}));
    thread = std::jthread([this] { node.loop().run(); });
  }
  ~TestHolder() { node.loop().stop(); }

  void spoil_last_byte_of_each_pack() const { spoil_last_byte_of_each_pack(node.config().data_dir); }
  static void spoil_last_byte_of_each_pack(const fs::path& dir) {
    for (const auto& entry : fs::directory_iterator(dir)) {
      if (is_pack_name(entry.path().string())) std::fstream(entry.path()).seekp(-1, std::ios::end).put('\x7f');
    }
  }

  Node node;
  Store store;
  StorageService service{node, store, [] {}, [] {}};
  wire::Source source;
  std::jthread thread;
};

class StorageServiceTest : public testing::Test {
 protected:
  // As every gateway does on connecting. Until then a holder serves no other holder.
  void SetUp() override {
    for (const TestHolder* holder : {&a, &b, &c}) call<wire::LostTokens>(gateway, *holder, wire::KeepLostTokens());
  }
  ~StorageServiceTest() override { fs::remove_all(dir); }

  template <class Reply = wire::Stored>
  Parcel<Reply> call(Endpoint& caller, const TestHolder& holder, const Protobuf& request, std::string voxels = {}) {
    const ConnectionPtr connection =
        run_until_done(loop, caller.dial_shared(holder.source.address(), Role::holder, holder.source.name()));
    return run_until_done(loop, connection->call<Reply>(request, Lane::bulk, 60s, Attachment::of(std::move(voxels))));
  }

  std::string grant(wire::StorageGrant::Right right, const TimestepKey& of = kSampleTimestep) {
    wire::StorageGrant payload;
    *payload.mutable_of() = to_wire(of);
    payload.set_right(right);
    return sign_grant(gateway.credentials(), payload, 1h);
  }

  template <class Order>
  Order order() {
    Order order;
    *order.mutable_geometry() = to_wire(kSampleGeometry);
    order.set_grant(grant(wire::StorageGrant::READ));
    return order;
  }

  static wire::SourcedBlocks sourced(const SampleBatch& batch, const std::vector<wire::Source>& sources) {
    wire::SourcedBlocks blocks;
    *blocks.mutable_blocks() = batch.set();
    blocks.mutable_sources()->Add(sources.begin(), sources.end());
    return blocks;
  }

  const fs::path dir = testing::TempDir() + "dlvr-service-" + std::to_string(getpid());
  const Authority authority = Authority::create("test");
  TestHolder a{holder_config(authority, dir, "a")}, b{holder_config(authority, dir, "b")},
      c{holder_config(authority, dir, "c")};
  asio::io_context loop;
  Endpoint gateway{loop, authority.issue({"gateway", Role::gateway, "g"})};
  Endpoint loaned{loop, authority.issue({"loaned", Role::holder, "g"})};
  Endpoint client{loop, Credentials::anonymous(authority.certificate)};
};

TEST_F(StorageServiceTest, PutsConfirmsListsAndReads) {
  const SampleBatch batch({3, 35});
  EXPECT_GT(call(gateway, a, batch.message, batch.voxels).message.room_bytes(), 0);

  wire::ConfirmBlocks confirm;
  *confirm.mutable_geometry() = batch.message.geometry();
  *confirm.mutable_blocks() = SampleBatch({3, 4, 35}).set();
  EXPECT_THAT(call<wire::Lacking>(gateway, a, confirm).message.blocks(), ElementsAre(4));

  wire::TakeInventory take;
  *take.add_list() = batch.message.of();
  const wire::Inventory inventory = call<wire::Inventory>(gateway, a, take).message;
  EXPECT_EQ(from_wire(inventory.listed(0)), batch.keys);
  EXPECT_EQ(inventory.digests(0).digest(),
            digest_term(3, batch.keys[0].fingerprint) + digest_term(35, batch.keys[1].fingerprint));

  wire::ReadBlocks read;
  add_key(*read.mutable_blocks(), batch.keys[1]);
  const auto [answer, voxels] = call<wire::BlockCopies>(gateway, a, read);
  EXPECT_EQ(verified_level(kSampleGeometry, batch.keys[1], 0, answer, voxels.bytes()).values,
            sample_levels(35)[0].values);
  EXPECT_THROW(verified_level(kSampleGeometry, batch.keys[0], 0, answer, voxels.bytes()), Fault);
}

TEST_F(StorageServiceTest, OthersThanGatewaysNeedTheRightGrantAndCannotDrop) {
  SampleBatch batch({3});
  wire::ReadBlocks read;
  *read.mutable_blocks() = batch.set();
  const TimestepKey other{kSampleTimestep.dataset, 0};
  for (const std::string& bad : {std::string(), grant(wire::StorageGrant::NONE), grant(wire::StorageGrant::PUT, other),
                                 grant(wire::StorageGrant::READ, other)}) {
    batch.message.set_grant(bad);
    read.set_grant(bad);
    EXPECT_THAT([&] { call(client, a, batch.message, batch.voxels); }, fails_as(FaultKind::forbidden));
    EXPECT_THAT([&] { call<wire::BlockCopies>(loaned, a, read); }, fails_as(FaultKind::forbidden));
  }
  batch.message.set_grant(grant(wire::StorageGrant::PUT));
  call(client, a, batch.message, batch.voxels);
  read.set_grant(grant(wire::StorageGrant::READ));
  EXPECT_EQ(call<wire::BlockCopies>(loaned, a, read).message.copies_size(), 1);
  EXPECT_THAT([&] { call<wire::BlockCopies>(client, a, read); }, fails_as(FaultKind::forbidden));

  wire::DropData drop;
  drop.add_datasets(kSampleTimestep.dataset);
  EXPECT_THAT([&] { call(loaned, a, drop); }, fails_as(FaultKind::forbidden));
  EXPECT_THAT([&] { call(client, a, drop); }, fails_as(FaultKind::forbidden));
  EXPECT_EQ(a.store.blocks(), batch.keys);
  call(gateway, a, drop);
  EXPECT_THAT(a.store.blocks(), IsEmpty());
}

class PassingTest : public StorageServiceTest {
 protected:
  // The gateway knows one holder, by any number.
  PassingTest() {
    gateway.router().serve<wire::LocateHolder, wire::Source>(Role::holder, [this](auto) -> Async<Parcel<wire::Source>> {
      Parcel<wire::Source> reply{giver};
      co_return reply;
    });
  }

  static BlockBatch batch_of(const std::vector<BlockId>& blocks) {
    BlockBatch batch(kSampleTimestep, kSampleGeometry);
    for (const BlockId block : blocks) batch.add(block, sample_levels(block));
    return batch;
  }

  // Gives the order to take them from `a`.
  wire::TakeBlocks give(const std::vector<BlockId>& blocks) {
    BlockBatch batch = batch_of(blocks);
    batch.put.set_grant(grant(wire::StorageGrant::PUT));
    batch.put.set_wants_pass(true);
    wire::TakeBlocks order = batch.order_to_take();
    order.set_grant(batch.put.grant());
    order.set_pass(call(client, a, batch.put, batch.voxels).message.pass());
    return order;
  }

  void expect_undelivered(const wire::TakeBlocks& order) {
    EXPECT_THAT([&] { call(client, b, order); }, testing::Throws<Fault>(testing::Field(&Fault::reason, "no_source")));
    EXPECT_THAT(b.store.blocks(), IsEmpty());
  }

  wire::Source giver = a.source;
};

TEST_F(PassingTest, TakingNeedsTheRightToPut) {
  wire::TakeBlocks order = give({3, 35});
  const std::string good = order.grant();
  const TimestepKey other{kSampleTimestep.dataset, 0};
  for (const std::string& bad :
       {std::string(), grant(wire::StorageGrant::READ), grant(wire::StorageGrant::PUT, other)}) {
    order.set_grant(bad);
    EXPECT_THAT([&] { call(client, b, order); }, fails_as(FaultKind::forbidden));
  }
  order.set_grant(good);
  EXPECT_THAT([&] { call(loaned, b, order); }, fails_as(FaultKind::forbidden));
  EXPECT_THAT(b.store.blocks(), IsEmpty());
  call(client, b, order);
  EXPECT_EQ(b.store.blocks(), a.store.blocks());
  EXPECT_EQ(b.store.read(b.store.blocks()[1], 0).values, sample_levels(35)[0].values);
}

TEST_F(PassingTest, WhatALoaderHasHadTakenIsWithdrawnWhenItLeaves) {
  const wire::TakeBlocks order = give({3});
  call(client, b, order);
  const auto withdrawn = [&] { return call<wire::CopiesSetAside>(gateway, b, wire::SetAside()).message.withdrawn(); };
  EXPECT_THAT(withdrawn(), IsEmpty());
  run_until_done(loop, client.dial_shared(b.source.address(), Role::holder, b.source.name()))->close();
  for (const Time limit = Clock::now() + 60s; withdrawn().empty() && Clock::now() < limit;)
    std::this_thread::sleep_for(10ms);
  EXPECT_EQ(from_wire(withdrawn()), from_wire(order.blocks()));
}

TEST_F(PassingTest, APassOpensOnlyItsOwnBlocksOnItsGiverToHolders) {
  const wire::TakeBlocks order = give({3});
  SampleBatch({4}).put_in(a.store);
  SampleBatch({3}).put_in(c.store);
  wire::ReadBlocks read;
  *read.mutable_blocks() = order.blocks();
  read.set_pass(order.pass());
  EXPECT_EQ(call<wire::BlockCopies>(loaned, a, read).message.copies_size(), 1);
  EXPECT_THAT([&] { call<wire::BlockCopies>(client, a, read); }, fails_as(FaultKind::forbidden));
  EXPECT_THAT([&] { call<wire::BlockCopies>(loaned, c, read); }, fails_as(FaultKind::forbidden));
  *read.mutable_blocks() = SampleBatch({3, 4}).set();
  EXPECT_THAT([&] { call<wire::BlockCopies>(loaned, a, read); }, fails_as(FaultKind::forbidden));
}

TEST_F(PassingTest, VoxelsThatAreNotTheWritersAreNotTaken) {
  wire::TakeBlocks order = give({3});
  (*order.mutable_hashes())[3][0] ^= 1;  // As if the giver had forged others with the same fingerprint.
  expect_undelivered(order);
}

TEST_F(PassingTest, AGiverThatIsDamagedOrGoneDeliversNothing) {
  const wire::TakeBlocks order = give({3});
  a.spoil_last_byte_of_each_pack();
  expect_undelivered(order);
  giver.set_name("gone");
  expect_undelivered(order);
}

TEST_F(PassingTest, AGiverThatNeverAnswersIsGivenUp) {
  loaned.router().serve<wire::ReadBlocks, wire::BlockCopies>(Role::holder,
                                                             [](auto) -> Async<Parcel<wire::BlockCopies>> {
                                                               co_await sleep_for(1h);
                                                               co_return Parcel<wire::BlockCopies>();
                                                             });
  giver.set_name("loaned");
  giver.set_address(loaned.listen("127.0.0.1:0", Role::holder));
  expect_undelivered(give({3}));
}

TEST_F(StorageServiceTest, FetchesPastDeadAndDamagedSourcesAndTheDamageIsReported) {
  std::vector<BlockKey> lost;
  gateway.router().on<wire::CopiesLost>(
      Role::holder, [&](Incoming<wire::CopiesLost> notice) { lost = from_wire(notice.message.blocks(0)); });
  const SampleBatch batch({0, 1}), wanted({0, 1, 2});
  call(gateway, a, batch.message, batch.voxels);
  a.spoil_last_byte_of_each_pack();
  SampleBatch({1}).put_in(b.store);
  SampleBatch({2}, 1).put_in(b.store);
  wire::Source impostor = b.source;
  impostor.set_name("gone");

  auto fetch = order<wire::FetchBlocks>();
  *fetch.add_wanted() = sourced(wanted, {impostor, a.source, b.source});
  EXPECT_THAT(call<wire::Lacking>(gateway, c, fetch).message.blocks(), ElementsAre(2));
  EXPECT_EQ(c.store.blocks(), batch.keys);
  EXPECT_EQ(c.store.read(batch.keys[1], 3).values, sample_levels(1)[3].values);
  for (const Time limit = Clock::now() + 30s; lost.empty() && Clock::now() < limit;) loop.run_one_for(1s);
  EXPECT_THAT(lost, ElementsAre(batch.keys[1]));
}

TEST_F(StorageServiceTest, CopiesNothingForACallerThatHasLeft) {
  const SampleBatch batch({0, 1});
  batch.put_in(a.store);
  auto fetch = order<wire::FetchBlocks>();
  *fetch.add_wanted() = sourced(batch, {a.source});
  const std::stop_source caller;
  StorageWorkers workers(c.store, [&] { caller.request_stop(); });
  MemoryLimiter oversized(0);
  MemoryLimiter excess(1);
  NewBlockRoom memory(1, oversized, excess);
  Copier copier(loaned, workers, memory);
  EXPECT_THAT([&] { run_until_done(loop, copier.fetch(fetch, caller.get_token())); }, fails_as(FaultKind::unavailable));
  EXPECT_THAT(c.store.blocks(), IsEmpty());
  run_until_done(loop, copier.fetch(fetch, {}));
  EXPECT_EQ(c.store.blocks(), batch.keys);
}

TEST_F(StorageServiceTest, FetchesNoCopyWhoseIndexWouldHideItsTiles) {
  SampleBatch batch({0});
  const IndexBox box = sample_levels(0)[0].box;
  const uint64_t raw_checksum = batch.message.copies(0).checksums(0);
  std::vector<TileEntry> entries = TileIndex(box, raw_checksum, std::as_bytes(std::span(batch.voxels))).entries();
  entries[0].range.high = entries[0].range.low;
  std::string forged;
  TileIndex(box, raw_checksum, entries).append_to(forged);
  batch.voxels.replace(0, forged.size(), forged);
  batch.put_in(a.store);

  auto fetch = order<wire::FetchBlocks>();
  *fetch.add_wanted() = sourced(batch, {a.source});
  EXPECT_THAT(call<wire::Lacking>(gateway, c, fetch).message.blocks(), ElementsAre(0));
}

TEST_F(StorageServiceTest, ABuiltAndCopiedRegionEqualsTheWholeVolumesLevels) {
  Geometry one_block = kSampleGeometry;
  one_block.block = 128;
  const IndexBox whole = one_block.voxels_of(one_block.grid());
  std::vector<float> values(whole.count());
  for (int64_t n = 0; n < whole.count(); ++n) values[n] = sample_value(whole.at(n), 0);
  const BlockLevels expected = make_levels(one_block, 0, values);

  for (const RegionKey region :
       {RegionKey{kSampleTimestep, 1, 0, 7}, {kSampleTimestep, 1, 4, 7}, {kSampleTimestep, 3, 0, 7}}) {
    const IndexBox blocks = blocks_of(kSampleGeometry, region);
    auto build = order<wire::BuildRegion>();
    *build.mutable_region() = to_wire(region);
    for (int64_t n = 0; n < blocks.count(); ++n) {
      EXPECT_THAT([&] { call(gateway, b, build); }, fails_as(FaultKind::bad_input));
      const SampleBatch batch({kSampleGeometry.block_id(blocks.at(n))});
      batch.put_in(n % 2 ? a.store : b.store);
      *build.add_parts() = sourced(batch, {a.source, b.source});
    }
    auto copy = order<wire::CopyRegion>();
    *copy.mutable_region() = to_wire(region);
    *copy.add_sources() = a.source;
    *copy.add_sources() = b.source;
    EXPECT_THAT([&] { call(gateway, c, copy); }, fails_as(FaultKind::unavailable));
    call(gateway, b, build);
    call(gateway, c, copy);

    for (Level level = region.finest; level < kLevels; ++level) {
      const Voxels voxels = c.store.read(region, level);
      ASSERT_EQ(voxels.box, kSampleGeometry.voxels_of(blocks, level, kBorder));
      for (int64_t n = 0; n < voxels.box.count(); ++n)
        ASSERT_EQ(voxels.values[n], expected[level].at(voxels.box.at(n)));
    }
    EXPECT_FALSE(c.store.has(RegionKey{region.of, region.finest, region.corner, region.content + 1}));
    EXPECT_THAT([&] { c.store.read(region, 0); }, fails_as(FaultKind::not_found));
  }
}

TEST_F(StorageServiceTest, ABundleGetsTheBitsThatFitItsAllowanceAndIsCopiedWithThem) {
  // Noise in 21 bits, noise in 13, and a constant whose index alone is too large.
  for (const auto& [spread, bits] : {std::pair(0.24F, 6), {0.0009F, 12}, {0.F, 0}}) {
    const RoughBlock block(spread);
    block.put_in(a.store);
    const RegionKey bundle{kSampleTimestep, 0, 1, block.key.fingerprint};
    auto build = order<wire::BuildRegion>();
    auto copy = order<wire::CopyRegion>();
    *build.mutable_region() = *copy.mutable_region() = to_wire(bundle);
    *build.mutable_geometry() = *copy.mutable_geometry() = to_wire(block.geometry);
    EXPECT_THAT([&] { call(gateway, b, build); }, fails_as(FaultKind::bad_input));
    build.set_copies(2);
    add_key(*build.add_parts()->mutable_blocks(), block.key);
    for (const TestHolder* source : {&b, &c, &a}) *build.mutable_parts(0)->add_sources() = source->source;
    *copy.add_sources() = a.source;
    *copy.add_sources() = b.source;
    EXPECT_THAT([&] { call(gateway, c, copy); }, fails_as(FaultKind::unavailable));
    call(gateway, b, build);
    call(gateway, c, copy);

    EXPECT_TRUE(c.store.has(bundle));
    const PartKey part{kSampleTimestep, 0, 1, bundle.content};
    EXPECT_EQ(c.store.bits_of(part), bits);
    EXPECT_LE(2 * c.store.bytes_of(part, 0, kCoarsest), 0.2 * 3 * a.store.bytes_of(block.key, 0, kCoarsest) * 48 / 112);
  }
}

TEST_F(StorageServiceTest, BuildsNoRegionWithABlockMissing) {
  const SampleBatch batch({4, 5, 10, 11, 16, 17, 22, 23, 28, 29, 34, 35});
  batch.put_in(a.store);
  a.spoil_last_byte_of_each_pack();
  auto build = order<wire::BuildRegion>();
  *build.mutable_region() = to_wire(RegionKey{kSampleTimestep, 1, 4});
  *build.add_parts() = sourced(batch, {a.source});
  EXPECT_THAT([&] { call(gateway, b, build); }, fails_as(FaultKind::unavailable));
  EXPECT_THAT(b.store.regions(), IsEmpty());
}

// With the usual period of two weeks, only a scrub that knows its place has anything to do.
TEST_F(StorageServiceTest, TheScrubMakesUpForTheTurnsThatItMissed) {
  const NodeConfig config = holder_config(authority, dir, "sleeper");
  const BlockId blocks = kSampleGeometry.block_count();
  {
    Store store(StoreOptions{config.data_dir});
    for (BlockId block = 0; block < blocks; ++block) SampleBatch({block}).put_in(store);
    wire::ScrubPlace long_ago;
    long_ago.set_slice(100);
    write_note(store.disk(), "scrub", long_ago);
  }
  TestHolder::spoil_last_byte_of_each_pack(config.data_dir);
  const TestHolder sleeper(config);
  for (const Time give_up = Clock::now() + 60s; !sleeper.store.blocks().empty() && Clock::now() < give_up;) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(sleeper.store.usage().damaged_copies, blocks);
  wire::ScrubPlace place;
  ASSERT_TRUE(read_note(sleeper.store.disk(), "scrub", place));
  EXPECT_GT(place.began_unix_s(), 0);
}

}  // namespace
}  // namespace dlvr
