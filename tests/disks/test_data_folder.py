"""A node runs only on an empty folder or on its own, and changes nothing in any other."""

import configparser
import contextlib
import subprocess
import tarfile

import pytest
from format_fixtures import FIXTURES
from harness import PATIENCE_S, ROOT, TALLYHOST, Ports, eventually, send

REFUSED = 2


def files_in(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.fixture
def run_node(tmp_path):
    """Gives the exit status and the messages of a node. One that serves is stopped, and so gives 0."""
    secret = tmp_path / "secret"
    secret.write_text("0123456789abcdef" * 4)
    secret.chmod(0o600)

    def run(node, folder):
        flags = [f"--id={node}", f"--data-dir={folder}", f"--secret-file={secret}", "--cores=1"]
        flags += [f"--listen=127.0.0.1:{ports.first}", f"--peer-listen=127.0.0.1:{ports.first + 1}"]
        with subprocess.Popen([TALLYHOST, "node", *flags], stderr=subprocess.PIPE, text=True) as process:
            try:
                url = f"http://127.0.0.1:{ports.first}"
                eventually(lambda: process.poll() is not None or send(url, "GET", "/healthz").status == 200)
            finally:
                process.terminate()
            messages = process.communicate(timeout=PATIENCE_S)[1]
        return process.returncode, messages

    with contextlib.closing(Ports()) as ports:
        yield run


@pytest.fixture
def release(tmp_path):
    """The data folder of node 1 and a backup, of a release whose folders had no mark."""
    with tarfile.open(FIXTURES / "updates-and-versions.tar.xz") as archive:
        archive.extractall(tmp_path / "release", filter="tar")
    return tmp_path / "release"


def test_a_folder_is_refused_under_another_id(run_node, tmp_path):
    folder = tmp_path / "data"
    (folder / "lost+found").mkdir(parents=True)
    assert run_node(2, folder)[0] == 0
    before = files_in(folder)
    status, messages = run_node(3, folder)
    assert status == REFUSED
    assert "belongs to node 2" in messages
    assert files_in(folder) == before
    assert run_node(2, folder)[0] == 0


def test_a_folder_of_an_earlier_release_knows_its_node_at_its_first_start(run_node, release):
    before = files_in(release / "data/groups")
    status, messages = run_node(2, release / "data")
    assert status == REFUSED
    assert "belongs to node 1" in messages
    assert files_in(release / "data/groups") == before
    assert run_node(1, release / "data")[0] == 0
    assert (release / "data/node-1.id").exists()


def test_a_backup_is_not_a_data_folder(run_node, release):
    before = files_in(release / "backup")
    status, messages = run_node(1, release / "backup")
    assert status == REFUSED
    assert "tallyhost restore" in messages
    assert files_in(release / "backup") == before


@pytest.mark.parametrize("name", ["notes.txt", "log/app.log", "incoming/mail", "compile/main.c", "groups/staff"])
def test_a_folder_with_other_files_is_refused(run_node, tmp_path, name):
    path = tmp_path / "home" / name
    path.parent.mkdir(parents=True)
    path.write_text("mine")
    status, messages = run_node(1, tmp_path / "home")
    assert status == REFUSED
    assert "neither empty nor" in messages
    assert files_in(tmp_path / "home") == {name: b"mine"}


def test_the_unit_does_not_restart_a_refused_node():
    unit = configparser.ConfigParser(strict=False, interpolation=None)
    unit.read(ROOT / "packaging/tallyhost.service")
    assert str(REFUSED) in unit["Service"]["RestartPreventExitStatus"].split()
