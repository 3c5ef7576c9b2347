"""A bank's HTTPS client of its gateways, which fails over and resends as the manual says."""

import contextlib
import http.client
import json
import random
import ssl
import time
import urllib.parse
from dataclasses import dataclass
from http import HTTPStatus

_CALL_TIMEOUT_S = 20
_RETRY_TIMEOUT_S = 150
_RETRY_INTERVAL_S = 0.2
_TEMPORARY_STATUSES = (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE)


@dataclass(frozen=True)
class Response:
    status: int
    body: str


@dataclass(frozen=True)
class Hub:
    ports: tuple[int, ...]
    """Of the bank's gateways on loopback."""
    tls_context: ssl.SSLContext

    def send_request(self, method: str, path: str, body: str | None = None) -> Response:
        """Make one call to a random gateway."""
        connection = http.client.HTTPSConnection(
            "127.0.0.1",
            random.choice(self.ports),
            timeout=_CALL_TIMEOUT_S,
            context=self.tls_context,
        )
        with contextlib.closing(connection):
            headers = {"Content-Type": "application/xml"} if body else {}
            connection.request(method, path, body and body.encode(), headers)
            response = connection.getresponse()
            return Response(response.status, response.read().decode())

    def retry_request(self, method: str, path: str, body: str | None = None) -> Response:
        """Repeat a call unchanged until a gateway gives an answer that is not temporary."""
        deadline_s, cause = time.monotonic() + _RETRY_TIMEOUT_S, ""
        while time.monotonic() < deadline_s:
            try:
                response = self.send_request(method, path, body)
                if response.status not in _TEMPORARY_STATUSES:
                    return response
                cause = repr(response)
            except (OSError, http.client.HTTPException) as error:
                cause = repr(error)
            time.sleep(_RETRY_INTERVAL_S)
        raise TimeoutError(f"{method} {path} has failed for {_RETRY_TIMEOUT_S} s: {cause}")

    def post_message(self, xml: str) -> Response:
        return self.retry_request("POST", "/v1/messages", xml)

    def read_page(self, **parameters: object) -> tuple[list[str], str]:
        """Return the XML of each message, and the next cursor."""
        query = urllib.parse.urlencode({key: value for key, value in parameters.items() if value})
        response = self.retry_request("GET", f"/v1/messages?{query}")
        if response.status != HTTPStatus.OK:
            raise RuntimeError(f"the query {query} got {response}")
        page = json.loads(response.body)
        return [message["xml"] for message in page["messages"]], page["next_cursor"]

    def read_inbox(self, partition: str = "", stream: str = "") -> list[str]:
        """Return all messages, up to the first page that stays empty for a second."""
        messages, cursor = list[str](), ""
        while True:
            page, cursor = self.read_page(
                cursor=cursor, wait_s=1, partition=partition, stream=stream
            )
            if not page:
                return messages
            messages += page
