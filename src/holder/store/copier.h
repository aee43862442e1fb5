#pragma once

#include <stop_token>

#include "common/protocol/derivation.pb.h"
#include "holder/store/new_block_room.h"
#include "holder/store/part_copies.h"
#include "holder/store/workers.h"

namespace dlvr {

// Brings blocks, regions and bundles from other holders. storage.proto and derivation.proto describe the calls.
class Copier {
 public:
  Copier(Endpoint& endpoint, StorageWorkers& workers, NewBlockRoom& memory)
      : endpoint_(endpoint), workers_(workers), memory_(memory) {}

  // Is told of the connection for each read. Its result is held until that has ended.
  using Watch = std::function<std::shared_ptr<void>(ConnectionPtr, uint64_t bytes)>;

  // For blocks whose upload is under way. They are read with a pass, and none is saved after a stop.
  struct Upload {
    std::string pass;
    Watch watch;
  };

  static Fault no_source();

  // After a stop they ask no source for more. What is on its way is still saved, so the next order finds it done.
  Async<wire::Lacking> fetch(const wire::FetchBlocks& order, std::stop_token stop, const Upload* upload = nullptr);
  Async<> build(const wire::BuildRegion& order, std::stop_token stop);
  Async<> copy(const wire::CopyRegion& order, std::stop_token stop);
  Async<wire::MadeBlocks> duplicate(const wire::CopyBlocks& order, std::stop_token stop);

 private:
  // Levels `finest` to 3 of blocks. Both functions run on a worker thread, and get only what matches its fingerprint.
  struct Gathering {
    BlockTree tree;
    Level finest;
    std::string grant;
    std::stop_token stop;
    std::function<void(const CodedCopy&, BlockId, const Voxels&)> take_level;  // A Fault from it rejects the copy.
    std::function<void(std::span<const NewItem>)> take_batch;
    google::protobuf::Map<uint32_t, std::string> hashes;  // Those that it must match too.
    const Upload* upload = nullptr;
  };
  using Sources = google::protobuf::RepeatedPtrField<wire::Source>;

  Async<> build_bundle(const wire::BuildRegion& order, std::stop_token stop);
  Async<> copy_bundle(const wire::CopyRegion& order, std::stop_token stop);
  // False if the answer is not what was asked for.
  Async<bool> add_to(BundleDraft& draft, std::span<const BlockId> blocks, const Parcel<wire::PartCopies>& answer);

  // Moves the blocks that the answer truly holds out of `keys`. What follows a bad one is ignored.
  void take_wanted(const Gathering& gathering, const Parcel<wire::BlockCopies>& answer, std::vector<BlockKey>& keys);

  // Both give the blocks that they could not get.
  Async<std::vector<BlockKey>> gather(const Gathering& gathering, std::vector<BlockKey> keys, const Sources& sources);
  Async<std::vector<BlockKey>> gather_batch(const Gathering& gathering, std::vector<BlockKey> keys,
                                            const wire::Source& source);

  // These give nothing if the source fails in any way. The first two also take this holder as the source.
  Async<std::optional<Parcel<wire::BlockCopies>>> read(const wire::Source& source, const wire::ReadBlocks& request,
                                                       uint64_t bytes, const Upload* upload);
  Async<std::optional<Parcel<wire::PartCopies>>> cut(const wire::Source& source, const wire::CutPart& request,
                                                     uint64_t bytes);
  template <class Reply>
  Async<std::optional<Parcel<Reply>>> ask(const wire::Source& source, const Protobuf& request, uint64_t bytes,
                                          const Upload* upload = nullptr);

  Endpoint& endpoint_;
  StorageWorkers& workers_;
  NewBlockRoom& memory_;
  MemoryLimiter duplicating_{SIZE_MAX};
};

}  // namespace dlvr
