"""Runs `cordon gateway` against a local deployment."""
import atexit, http.client, itertools, json, os, socket, subprocess, time, urllib.parse


class Gateway:
    ports = itertools.count(8500)

    def __init__(self, company, timeout=15):
        self.port, self.company, self.timeout = next(Gateway.ports), company, timeout
        self.start_process()

    def start_process(self):
        self.process = subprocess.Popen(["cordon", "gateway", "--as", self.company, "--token-file", f"token{self.port}", "--listen",
                                         f"127.0.0.1:{self.port}", "--timeout", f"{self.timeout}s"], stderr=open(f"gateway{self.port}.log", "a"))
        atexit.register(self.process.kill)
        deadline = time.monotonic() + 30
        while socket.socket().connect_ex(("127.0.0.1", self.port)) != 0:
            if time.monotonic() > deadline:
                raise RuntimeError("the gateway does not listen after 30 s")
            time.sleep(0.05)
        self.token = open(f"token{self.port}").read().strip()

    def open_response(self, method, path, body=None, headers={}, **parameters):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=200)
        connection.request(method, f"/v1/collections/{path}?{urllib.parse.urlencode(parameters, doseq=True)}", body,
                           {"Authorization": f"Bearer {self.token}", "Connection": "close", **headers})
        return connection.getresponse()

    def send_request(self, *arguments, **parameters):
        """Returns the HTTP status, or 0 after a connection error, and the decoded body."""
        try:
            with self.open_response(*arguments, **parameters) as response:
                body = response.read()
                return response.status, json.loads(body) if response.getheader("Content-Type", "").endswith(("/json", "+json")) else body
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)

    def submit_transaction(self, collection, operations, idempotency_key=None, **parameters):
        headers = {"Idempotency-Key": idempotency_key or os.urandom(16).hex()}
        return self.send_request("POST", f"{collection}/transactions", json.dumps(operations), headers, **parameters)

    def get_peak_mebibytes(self):
        return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{self.process.pid}/status") if line.startswith("VmHWM"))
