#include "tools/launch/host_list.h"

#include <boost/asio/ip/address.hpp>
#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <sstream>

#include "common/base/fault.h"
#include "common/base/text_file.h"
#include "common/node/catalog_terms.h"

namespace dlvr {
namespace {

void require(bool holds, const std::string& place, const std::string& otherwise) {
  if (!holds) throw Fault(FaultKind::bad_input, "bad_hosts", place + ": " + otherwise);
}

// A name's first label, or a whole address.
std::string short_name(std::string host) {
  boost::system::error_code not_an_ip;
  boost::asio::ip::make_address(host, not_an_ip);
  if (not_an_ip) return host.substr(0, host.find('.'));
  std::ranges::replace(host, ':', '-');
  return host;
}

// `item` is ROLE or ROLE=NAME.
Identity identity_for(const std::string& item, const ListedNode& node, const std::vector<ListedNode>& earlier) {
  const size_t equals = item.find('=');
  const std::string word = item.substr(0, equals);
  require(word == "holder" || word == "gateway" || word == "catalog", node.place,
          fmt::format("'{}' is no role: use holder, gateway or catalog", word));
  const Role role = parse_role(word);
  if (equals != std::string::npos) {
    require(role != Role::catalog, node.place, "the catalog's members are named by their order in the list");
    return {item.substr(equals + 1), role};
  }
  if (role != Role::catalog) return {(role == Role::gateway ? "gw-" : "") + short_name(node.host), role};
  return {catalog_member_name(std::ranges::count(earlier, role, [](const auto& other) { return other.identity.role; })),
          role};
}

void add_line(const std::string& line, const std::string& place, std::vector<ListedNode>& nodes) {
  std::istringstream text(line);
  std::vector<std::string> words(std::istream_iterator<std::string>(text), {});
  words.erase(std::ranges::find(words, '#', [](const std::string& word) { return word[0]; }), words.end());
  if (words.empty()) return;
  require(words.size() >= 3, place, "a line needs a host, a group and roles");
  std::istringstream roles(words[2]);
  for (std::string item; std::getline(roles, item, ',');) {
    ListedNode node{{.host = words[0], .settings = {words.begin() + 3, words.end()}}, place};
    node.identity = identity_for(item, node, nodes);
    node.identity.group = words[1];
    nodes.push_back(std::move(node));
  }
}

void require_distinct(const std::vector<ListedNode>& nodes) {
  std::set<std::pair<std::string, Role>> roles;
  std::map<std::string, std::string> groups;
  std::set<std::string> names;
  for (const ListedNode& node : nodes) {
    const Identity& identity = node.identity;
    require(roles.emplace(node.host, identity.role).second, node.place,
            fmt::format("{} is a {} already", node.host, to_string(identity.role)));
    require(groups.try_emplace(node.host, identity.group).first->second == identity.group, node.place,
            node.host + " is in another group already");
    require(names.insert(identity.name).second, node.place,
            fmt::format("the name {} is taken: choose one with {}=NAME", identity.name, to_string(identity.role)));
  }
}

}  // namespace

std::vector<ListedNode> read_host_list(const std::filesystem::path& file) {
  std::string text = read_text(file);
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  std::istringstream lines(text);
  std::vector<ListedNode> nodes;
  int number = 0;
  for (std::string line; std::getline(lines, line);) {
    add_line(line, fmt::format("{}, line {}", file.string(), ++number), nodes);
  }
  require_distinct(nodes);
  for (const Role role : {Role::catalog, Role::gateway}) {
    require(std::ranges::any_of(nodes, [&](const ListedNode& node) { return node.identity.role == role; }),
            file.string(), fmt::format("no machine has the role {}", to_string(role)));
  }
  return nodes;
}

}  // namespace dlvr
