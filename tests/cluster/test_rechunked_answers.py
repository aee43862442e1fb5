"""A proxy may cut an answer into other chunks than the gateway did."""

import http.client
import http.server
import threading

import numpy as np

import dlvr


class Rechunker(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        far = http.client.HTTPConnection(self.server.gateway)
        far.request(self.command, self.path, self.rfile.read(int(self.headers["Content-Length"] or 0)), self.headers)
        answer = far.getresponse()
        self.send_response(answer.status)
        self.send_header("Content-Type", answer.getheader("Content-Type"))
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        for chunk in *iter(lambda: answer.read(4096), b""), b"":
            self.wfile.write(b"%x\r\n%s\r\n" % (len(chunk), chunk))
        far.close()

    def do_POST(self):
        self.do_GET()


def test_the_command_reads_a_series_of_pictures_in_any_chunks(start_cluster, tmp_path):
    cluster, run = start_cluster(holders=3), np.random.default_rng(0).random((3, 4, 96, 96), "f4")
    dlvr.Client.local(cluster.dir).upload("n", *run)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Rechunker) as proxy:
        proxy.gateway = cluster.gateways[0].url.removeprefix("http://")
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        way = "--url", f"http://127.0.0.1:{proxy.server_port}"
        cluster.run("project", *way, "--dataset", "n", "--kind", "max", "--timesteps", "all", "-o", tmp_path / "n.npy")
        proxy.shutdown()
    np.testing.assert_array_equal(np.load(tmp_path / "n.npy"), run.max(axis=1))
