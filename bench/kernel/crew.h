// Draws whole frames on threads that are kept from frame to frame, as a holder's are.
#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include <latch>

#include "image/render/caster.h"

namespace dlvr {

class Crew {
 public:
  explicit Crew(int threads) : pool_(threads) {}

  void draw(const Geometry& geometry, const View& view, const Scene& scene, std::vector<Stripe>& stripes) {
    const Caster caster(geometry, view, make_optics(view.transfer), scene);
    stripes.resize(stripe_count(view.height));
    share(std::ssize(stripes), [&](int n) { caster.draw(n, false, stripes[n]); });
  }

  // A frame is one thread's work here.
  void draw_each(const Geometry& geometry, const View& view, const Scene& scene,
                 std::span<std::vector<Stripe>> frames) {
    share(std::ssize(frames), [&](int frame) {
      const Caster caster(geometry, view, make_optics(view.transfer), scene);
      frames[frame].resize(stripe_count(view.height));
      for (int n = 0; n < std::ssize(frames[frame]); ++n) caster.draw(n, false, frames[frame][n]);
    });
  }

 private:
  void share(int count, const auto& work) {
    std::latch done(count);
    for (int n = 0; n < count; ++n) boost::asio::post(pool_, [&, n] { work(n), done.count_down(); });
    done.wait();
  }

  boost::asio::thread_pool pool_;
};

}  // namespace dlvr
