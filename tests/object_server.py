"""A real MinIO on loopback, with one bucket."""

import http.client
import os
import re
import secrets
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any, Self

from harness import Ports, eventually

BUCKET = "tallyhost-tests"


class ObjectServer:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._ports = Ports()
        self._address = f"127.0.0.1:{self._ports.first}"
        self.key_id, self.secret = secrets.token_hex(8), secrets.token_hex(16) + "/+"
        self.environment = {
            "AWS_ENDPOINT_URL_S3": f"http://{self._address}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": self.key_id,
            "AWS_SECRET_ACCESS_KEY": self.secret,
            "AWS_SESSION_TOKEN": "",
            "AWS_SHARED_CREDENTIALS_FILE": str(folder / "no-credentials"),
            "AWS_EC2_METADATA_DISABLED": "true",
            "no_proxy": "127.0.0.1",
        }

    def __enter__(self) -> Self:
        (self._folder / "data" / BUCKET).mkdir(parents=True)
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
        self._ports.close()
        shutil.rmtree(self._folder / "data")

    def start(self) -> None:
        settings = {
            "HOME": str(self._folder),
            "MINIO_ROOT_USER": self.key_id,
            "MINIO_ROOT_PASSWORD": self.secret,
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
        }
        program = Path(sys.prefix, "bin", "minio")
        with (self._folder / "minio.log").open("a") as log:
            self._process = subprocess.Popen(
                [program, "server", "--quiet", "--address", self._address, self._folder / "data"],
                env=settings,
                stdout=log,
                stderr=log,
            )
        try:
            eventually(self._is_ready, "MinIO")
        except BaseException:
            self.kill()
            raise

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def _is_ready(self) -> bool:
        connection = http.client.HTTPConnection(self._address, timeout=5)
        try:
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        except OSError:
            return False
        finally:
            connection.close()

    def place(self) -> str:
        """A URL under which nothing lies yet."""
        return f"s3://{BUCKET}/{secrets.token_hex(4)}"

    def ask(self, method: str, target: str, body: str | None = None) -> str:
        signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{self.key_id}:{self.secret}"]
        request = ["-X", method, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", f"http://{self._address}/{target}"]
        if body is not None:
            request += ["-H", "Content-Type: text/plain", "--data-raw", body]
        command = ["curl", "-fsS", "--noproxy", "127.0.0.1", *signing, *request]
        return subprocess.check_output(command, encoding="latin-1")

    def _ask_uploads(self, method: str, path: str) -> str:
        return self.ask(method, f"{path}?uploads=")

    def make_versioned_bucket(self) -> str:
        bucket = f"versioned-{secrets.token_hex(4)}"
        self.ask("PUT", bucket)
        setting = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        self.ask("PUT", f"{bucket}?versioning=", setting)
        return bucket

    def read_versions(self, bucket: str, prefix: str) -> list[str]:
        listed = self.ask("GET", f"{bucket}?versions=")
        versions = re.findall("<Version>.*?<Key>(.*?)</Key>.*?<VersionId>(.*?)</VersionId>", listed)
        return [self.ask("GET", f"{bucket}/{key}?versionId={name}") for key, name in versions if key.startswith(prefix)]

    def begin_upload(self, url: str) -> None:
        self._ask_uploads("POST", url.removeprefix("s3://"))

    def unfinished_uploads(self) -> list[str]:
        return [f"s3://{BUCKET}/{key}" for key in re.findall("<Key>(.*?)</Key>", self._ask_uploads("GET", BUCKET))]

    def files(self) -> Any:
        """Arrow's client, as a second opinion. Its paths are URLs without `s3://`."""
        assert os.environ["AWS_EC2_METADATA_DISABLED"] == "true"
        import pyarrow.fs  # Most tests do without its start.

        return pyarrow.fs.S3FileSystem(
            access_key=self.key_id,
            secret_key=self.secret,
            endpoint_override=self._address,
            scheme="http",
            region="us-east-1",
        )
