"""A store in a local folder.

datasets/<id>/        see `held`
replicas/<folder>/    landed trees, and nothing else
displaced/            what users had changed in a replica that was repaired or removed; see `replicas`. Never deleted
removed/              folders of datasets that are gone, each with its replica, until that has been deleted
scrap/                whatever is half made or half deleted; emptied at every start
removals/             replicas that are still to be deleted from a bucket
orders                the last orders
costs                 how long each kind of local work takes here; delete it to have them probed again
scrubbed              where the scrub has got to
progress/             what long publications and verifications have hashed so far
movers/<mover>/       if several movers share the store: the scrap, orders and costs of each
news/, stewards/      and what they tell each other, and who may delete; see `news` and `fence`
format-2              an empty file, whose name gives the version of all this
"""

import errno
import fcntl
import itertools
import os
import socket
import threading
import uuid
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from blake3 import blake3

from duecast.config import Cluster, is_bucket_url
from duecast.dataset.blocks import HASH_BYTES
from duecast.dataset.manifest import Manifest, decode_manifest
from duecast.model.api import Symlinks
from duecast.model.errors import Conflict, Invalid
from duecast.model.orders import Job
from duecast.mover.scheduler import Lock
from duecast.mover.state_machine.space import Vacancy
from duecast.mover.storage.chunks import headers_of, listing_of
from duecast.mover.storage.copy import DiskCopy
from duecast.mover.storage.fence import Fence
from duecast.mover.storage.files import (
    GONE,
    delete_tree,
    look_up,
    move_folder,
    opened,
    patiently,
    replace_file,
    sync_path,
    vacancy_of,
    write_all,
)
from duecast.mover.storage.held import REMOVED, HeldChunks, StoreContext, empty_held, is_removed
from duecast.mover.storage.index import Names
from duecast.mover.storage.interface import Copy, Overtaken
from duecast.mover.storage.parts import make_staging
from duecast.mover.storage.progress import Jobs
from duecast.mover.storage.replicas import Displacer, prune, would_change
from duecast.mover.storage.scan import Bounds, Hasher, scan
from duecast.mover.storage.tree import FolderTree, Tree, names_of

if TYPE_CHECKING:
    from duecast.mover.storage.buckets.shelf import Buckets


FORMAT, OLD_FORMAT = "format-2", "format-1"
MAX_NOTICES = 64
_FOLDERS = "datasets", "replicas", "removed"


_ADOPTING = (
    ". Nothing in it has been changed. Give the site a new, empty store. To keep its replicas without a copy, add "
    "{replicas} to the site's roots, and publish each where it lies: see docs/format.md"
)


def own_folder(store: Path, mover: str | None) -> Path:
    return store / "movers" / mover if mover else store


@contextmanager
def locked(folder: Path, mover: str | None) -> Iterator[Path]:
    """Makes the store if need be. Only one mover at a time can have it open, unless each gives its name."""
    try:
        # Recovery discards what it cannot read, so it must never see what a later version wrote.
        if others := {path.name for path in folder.glob("format-*")} - {FORMAT}:
            advice = _ADOPTING.format(replicas=folder / "replicas") if others == {OLD_FORMAT} else ""
            raise Invalid("store", f"{folder} has {max(others)}, and this mover reads {FORMAT}{advice}")
        (own_folder(folder, mover) / "scrap").mkdir(parents=True, exist_ok=True)
        for name in _FOLDERS:
            (folder / name).mkdir(parents=True, exist_ok=True)
        (folder / FORMAT).touch()
        sync_path(folder)
        sync_path(folder.parent)
    except OSError as error:
        raise Invalid("store", f"cannot use {folder}: {error.strerror}") from None
    with ExitStack() as locks:
        # A mover that believes itself alone obeys no fence, so those that share the store keep it out.
        lock = locks.enter_context(opened(folder / "lock", os.O_RDWR | os.O_CREAT))
        try:
            fcntl.flock(lock, (fcntl.LOCK_SH if mover else fcntl.LOCK_EX) | fcntl.LOCK_NB)
            if mover:  # this excludes its twin on this machine only: a shared file system keeps a dead machine's locks
                name = blake3(os.fsencode(own_folder(folder.resolve(), mover))).hexdigest()
                locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0duecast-{name}")
        except OSError as error:
            if error.errno not in (errno.EWOULDBLOCK, errno.EADDRINUSE):
                raise
            raise Conflict(f"another mover is using {folder}") from None
        yield folder.resolve()


@contextmanager
def open_store(
    folder: Path, roots: Sequence[Path], buckets: "Buckets | None" = None, mover: str | None = None
) -> Iterator["DiskStore"]:
    with locked(folder, mover) as real:
        try:
            yield DiskStore(real, roots, buckets, mover)
        finally:
            if buckets:
                buckets.close()


def buckets_of(cluster: Cluster, site: str) -> "Buckets | None":
    if not cluster.sites[site].s3:
        return None
    from duecast.mover.storage.buckets.shelf import Buckets  # only here, so that other movers never load obstore

    return Buckets(cluster, site)


def roots_of(cluster: Cluster, site: str) -> list[Path]:
    return [cluster.resolve(root) for root in cluster.sites[site].roots if not is_bucket_url(root)]


def open_site(cluster: Cluster, mover: str) -> AbstractContextManager["DiskStore"]:
    site = cluster.site_of(mover)
    sharer = mover if cluster.shares_store(site) else None
    return open_store(cluster.store_of(mover), roots_of(cluster, site), buckets_of(cluster, site), sharer)


class DiskStore:
    def __init__(
        self, folder: Path, roots: Sequence[Path], buckets: "Buckets | None", mover: str | None = None
    ) -> None:
        """Give the `mover`'s name if it shares the store with others."""
        self._folder, self._roots, self._buckets = folder.resolve(), roots, buckets
        self._own, self.is_shared = own_folder(self._folder, mover), mover is not None
        self._fence = Fence(self._folder) if self.is_shared else None
        if self._fence and buckets:
            buckets.guard(self._fence)
        self._jobs = Jobs(self._folder / "progress")
        self._notices: deque[str] = deque(maxlen=MAX_NOTICES)
        self._context = StoreContext(
            self._folder,
            self.scratch,
            buckets,
            vacancy_of(self._folder).block_bytes,
            roots,
            self._claim_name,
            self._notices.append,
            self._jobs,
            mover,
            self._fence,
        )
        self._copies: dict[str, DiskCopy] = {}
        self._unread: set[str] = set()
        """Datasets whose folders could not be read. They are left alone, and tried again."""
        self._half_removed: dict[str, DiskCopy] = {}
        self._namesakes: defaultdict[str, dict[HeldChunks, str | None]] = defaultdict(dict)
        """For each usual name of a replica, the copies that have it, and the name that each has claimed."""
        self._lodgers: set[DiskCopy] = set()
        """The copies that have had an original inside some replica."""
        self._scrap: list[Path] = []
        self._lock = Lock()
        self._closed = threading.Event()
        self.hasher = Hasher(self._closed, self._jobs)

    @property
    def jobs(self) -> list[Job]:
        return self._jobs.running

    def recover(self) -> tuple[list[Copy], list[str]]:
        self._scrap = patiently(lambda: list((self._own / "scrap").iterdir()))
        self._unread = patiently(lambda: {folder.name for folder in (self._folder / "datasets").iterdir()})
        return self.recover_more()

    def recover_more(self) -> tuple[list[Copy], list[str]]:
        copies: list[Copy] = []
        for dataset in sorted(self._unread):
            with self._lock:
                try:
                    if dataset in self._copies:
                        self._unread.discard(dataset)
                    elif dataset in self._unread and (copy := patiently(partial(self._load_copy, dataset))):
                        copies.append(copy)
                except OSError as error:
                    self._notices.append(f"cannot read dataset {dataset[:12]}, and will try again: {error}")
        return copies, [self._notices.popleft() for _ in range(len(self._notices))]

    def dataset_ids(self) -> list[str]:
        return [folder.name for folder in (self._folder / "datasets").iterdir()]

    def reload(self, dataset: str) -> DiskCopy | None:
        with self._lock:
            folder, copy = self._folder / "datasets" / dataset, self._copies.get(dataset)
            try:
                if self._half_removed and not self._may_delete:
                    self._drop_removals()
                if dataset not in self._half_removed and not is_removed(folder):
                    copy = copy or self._copy(decode_manifest((folder / "manifest").read_bytes(), dataset))
                    copy.reload()
                    self._enter(copy)
                    return copy
            except (Invalid, OSError) as error:
                if isinstance(error, OSError) and error.errno not in GONE:
                    raise
            if copy := self._copies.pop(dataset, None):
                copy.retire()
                self._leave(copy)
            return None

    def become_steward(self, stamp: tuple[int, int]) -> None:
        assert self._fence
        with self._lock:
            self._drop_removals()
            self._fence.take(stamp)
            self._unread |= set(self.dataset_ids()) - self._copies.keys()  # its predecessor may have half removed some

    def _drop_removals(self) -> None:
        """What this mover set out to remove as an earlier steward may be wanted again by now."""
        for copy in self._half_removed.values():
            self._leave(copy)
        self._half_removed.clear()

    def _load_copy(self, dataset: str, manifest: Manifest | None = None) -> DiskCopy | None:
        """Returns None if the folder is of no use, and has been discarded. Only proof of that will do."""
        folder, copy = self._folder / "datasets" / dataset, None
        try:
            if not is_removed(folder):
                copy = self._copy(manifest or decode_manifest((folder / "manifest").read_bytes(), dataset))
                copy.load()
        except (Invalid, OSError) as error:
            if isinstance(error, OSError) and error.errno not in GONE:
                raise
            if not look_up(folder):  # another mover has just removed it
                self._unread.discard(dataset)
                return None
            self._notices.append(f"lost what it knew of dataset {dataset[:12]}: {error}")
            copy = None
        if copy:
            self._enter(copy)
        elif look_up(folder) and self._may_delete:
            self._discard(folder)
        self._unread.discard(dataset)
        return copy

    def _enter(self, copy: DiskCopy) -> None:
        self._copies[copy.dataset.id] = copy
        self._namesakes[copy.dataset.folder].setdefault(copy, None)
        if any(Path(tree.location).is_relative_to(self._folder / "replicas") for tree in copy.home.originals):
            self._lodgers.add(copy)

    def _leave(self, copy: DiskCopy) -> None:
        self._lodgers.discard(copy)
        self._namesakes[copy.dataset.folder].pop(copy, None)
        if not self._namesakes[copy.dataset.folder]:
            del self._namesakes[copy.dataset.folder]

    def create(self, manifest: Manifest) -> DiskCopy:
        copy = self._copy(manifest)
        dataset = copy.dataset.id
        # The draft's syncs come before the lock, or a crowd of new datasets would wait for each other's in turn.
        is_new = dataset not in self._copies and not look_up(copy.folder)
        with self._drafted(copy) if is_new else nullcontext() as draft, self._lock:
            if dataset in self._half_removed:
                self._finish_removal(dataset)
            if self.is_shared and (known := self.reload(dataset)):
                return known
            if dataset not in self._copies and look_up(copy.folder):  # it could not be read, or could not be synced
                self._unread.add(dataset)
                with suppress(NotADirectoryError):
                    replace_file(copy.folder / "manifest", manifest.encode())
                sync_path(copy.folder.parent)
                self._load_copy(dataset, manifest)
            if dataset not in self._copies:
                self._make_folder(copy, draft)
                copy.reload()
                self._enter(copy)
            return self._copies[dataset]

    def _make_folder(self, copy: DiskCopy, draft: Path | None = None) -> None:
        """If two movers do so at once, the first one's counts."""
        with nullcontext(draft) if draft else self._drafted(copy) as ready:
            try:
                ready.rename(copy.folder)
            except OSError as error:
                if error.errno not in (errno.ENOTEMPTY, errno.EEXIST):
                    raise
        sync_path(copy.folder.parent)

    @contextmanager
    def _drafted(self, copy: DiskCopy) -> Iterator[Path]:
        """A dataset's folder, whole and synced, under a name that nobody looks for."""
        with self.scratch() as draft:
            draft.mkdir()
            make_staging(draft)
            for path in listing_of(draft), headers_of(draft):
                path.touch(0o600, exist_ok=False)
            for name, data in ("manifest", copy.manifest.encode()), ("held", empty_held(copy.manifest)):
                with opened(draft / name, os.O_WRONLY | os.O_CREAT) as file:
                    write_all(file, data, 0)
                    os.fsync(file)
            sync_path(draft)
            yield draft

    def publish(self, path: str, name: str | None, chunk_bytes: int, symlinks: Symlinks = "keep") -> Copy:
        with self.scratch() as draft:
            draft.mkdir()
            tree, manifest, fingerprint = self._scan(path, name, chunk_bytes, listing_of(draft), symlinks)
            copy = self.create(manifest)
            copy.adopt(tree, fingerprint)
        with self._lock:
            if self._copies.get(copy.dataset.id) is copy:
                self._enter(copy)
        return copy

    def remove(self, copy: Copy) -> None:
        dataset = copy.stored.dataset
        with self._lock:
            own = self._half_removed[dataset.id] = self._copies.pop(dataset.id)
            self._lodgers.discard(own)
            self._finish_removal(dataset.id)

    def _finish_removal(self, dataset: str) -> None:
        """The replica goes first: a crash in between must not leave one that nobody knows of."""
        own = self._half_removed[dataset]
        own.retire()
        if not self._may_delete:
            self._drop_removals()
            raise Overtaken("another mover is the steward")
        if self._buckets:
            self._buckets.release(own.folder)
        if own.has_replica and not own.in_bucket and look_up(own.folder):  # or an earlier attempt got past this
            name = Path(own.location).name
            replica, namesakes = self._folder / "replicas" / name, self._namesakes[own.dataset.folder]
            if any(other is not own and other.home.has_written_to(name) for other in namesakes):
                pass  # an earlier version let two datasets share a folder
            elif spared := self._originals_in(name, own):  # they must stay where they are throughout
                prune(replica, own.folder / "listing", own.manifest.layout, self._displacer(name), spared)
            elif look_up(replica) and not look_up(own.folder / (REMOVED + name)):
                move_folder(replica, self._through_fence(own.folder / (REMOVED + name)))
                sync_path(replica.parent)
        if look_up(own.folder):
            self._discard(own.folder)
        sync_path(own.folder.parent)
        del self._half_removed[dataset]
        self._leave(own)

    def _through_fence(self, path: Path) -> Path:
        return self._fence.through(path) if self._fence else path

    @property
    def _may_delete(self) -> bool:
        return self._fence is None or self._fence.is_held

    def _claim_name(self, copy: HeldChunks) -> str:
        """NAME@ID with 12 digits of the id, unless that is taken. Then with all of them, and at worst a number too."""
        dataset = copy.dataset
        in_full = f"{dataset.name}@{dataset.id}"
        present = [Path(copy.location).name] * copy.has_replica
        for name in itertools.chain(present, [dataset.folder, in_full], (f"{in_full}.{n}" for n in itertools.count(2))):
            with self._lock:
                copy.check_in_use()
                originals = self._originals_in(name, None)
            if would_change(copy.folder / "listing", copy.manifest.layout, originals):
                continue
            with self._lock:
                namesakes = self._namesakes[dataset.folder]
                others = [(other, claim) for other, claim in namesakes.items() if other is not copy]
                is_taken = any(claim == name or other.home.has_written_to(name) for other, claim in others)
                unread = self._unread - {dataset.id}
                may_be_taken = name == dataset.folder and any(each[:12] == dataset.id[:12] for each in unread)
                if not is_taken and (name in present or not may_be_taken):
                    namesakes[copy] = name
                    break
        if name not in (dataset.folder, *present):
            self._notices.append(f"{dataset.folder} lands as {name}, since another dataset has files under that name")
        return name

    def _originals_in(self, name: str, except_of: DiskCopy | None) -> list[Names]:
        """What has been published inside a replica, as paths below its top."""
        top = names_of(self._folder / "replicas" / name)
        trees = (tree for copy in self._lodgers - {except_of} for tree in copy.home.originals)
        paths = (tree.path() for tree in trees if isinstance(tree, FolderTree))
        return [path[len(top) :] for path in paths if path[: len(top)] == top]

    def _displacer(self, name: str) -> Displacer:
        return Displacer(self._folder, name, self._notices.append)

    def close(self) -> None:
        """Makes long jobs give up soon."""
        self._closed.set()
        if self._buckets:
            self._buckets.stop()
        for copy in list(self._copies.values()):
            copy.retire()

    def sweep(self) -> None:
        """What cannot be deleted holds up nothing else, and is tried again the next time."""
        failure = None
        for job in itertools.takewhile(lambda _: not self._closed.is_set(), self._sweeping_jobs()):
            try:
                job()
            except OSError as error:
                failure = error
        if failure:
            raise failure

    def _sweeping_jobs(self) -> Iterator[Callable[[], None]]:
        yield self._restore_folders
        yield self._jobs.sweep
        yield from [partial(self._retry_removal, dataset) for dataset in list(self._half_removed)]
        yield from [partial(self._delete_scrap, path) for path in list(self._scrap)]
        if not self._may_delete:
            return
        yield from [partial(self._delete_removed, folder) for folder in (self._folder / "removed").iterdir()]
        yield from [self._buckets.sweep] if self._buckets else []

    def _restore_folders(self) -> None:
        """Makes again what has been deleted under a running mover. The chunks that it lost are noticed as damage."""
        for name in _FOLDERS:
            (self._folder / name).mkdir(exist_ok=True)
        if self.is_shared:  # what is gone may have been removed by another mover
            return
        (self._own / "scrap").mkdir(exist_ok=True)
        for dataset in self._copies.keys() - os.listdir(self._folder / "datasets"):  # noqa: PTH208 (it is far quicker)
            with self._lock:
                if (copy := self._copies.get(dataset)) and not look_up(copy.folder):
                    self._make_folder(copy)
                    copy.save_again()

    def _retry_removal(self, dataset: str) -> None:
        with self._lock:
            if dataset in self._half_removed:
                self._finish_removal(dataset)

    def _delete_scrap(self, path: Path) -> None:
        delete_tree(path)
        self._scrap.remove(path)

    def _delete_removed(self, folder: Path) -> None:
        """What users had added to the replica goes back to where they put it, unless that place is taken by now."""
        is_folder = not folder.is_symlink() and folder.is_dir()
        for replica in [path for path in folder.iterdir() if path.name.startswith(REMOVED)] if is_folder else ():
            name = replica.name.removeprefix(REMOVED)
            displacer, home = self._displacer(name), self._folder / "replicas" / name
            try:
                manifest = decode_manifest((folder / "manifest").read_bytes(), folder.name.partition(".")[0])
                prune(replica, folder / "listing", manifest.layout, displacer)
            except (Invalid, FileNotFoundError) as error:  # with no manifest, nothing is known to be the store's
                is_described = look_up(folder / "manifest") and look_up(folder / "listing")
                if self.is_shared and is_described and isinstance(error, FileNotFoundError):
                    return  # a former steward is deleting there too, so what is left is not yet only the users'
            if not self._may_delete:
                return
            if look_up(replica) and look_up(home):
                displacer.take(replica)
            elif look_up(replica):
                move_folder(replica, self._through_fence(home))
                sync_path(home.parent)
                self._notices.append(
                    f"{name} is removed, but its folder stays: Duecast did not write all that is in it"
                )
        delete_tree(folder)

    def try_buckets_again(self) -> list[str]:
        return self._buckets.try_again() if self._buckets else []

    def vacancy(self) -> Vacancy:
        return vacancy_of(self._folder)

    def load_orders(self) -> bytes | None:
        return self._load("orders")

    def save_orders(self, data: bytes) -> None:
        self._save("orders", data)

    def load_scrubbed(self) -> bytes | None:
        return self._load("scrubbed", self._folder)

    def save_scrubbed(self, data: bytes) -> None:
        self._save("scrubbed", data, self._folder)

    def load_costs(self) -> bytes | None:
        return self._load("costs")

    def save_costs(self, data: bytes) -> None:
        self._save("costs", data)

    @contextmanager
    def scratch(self) -> Iterator[Path]:
        """An unused path. Whatever is left there goes with the next sweep."""
        path = self._own / "scrap" / uuid.uuid4().hex
        try:
            yield path
        finally:
            self._scrap.append(path)

    def _load(self, name: str, folder: Path | None = None) -> bytes | None:
        path = (folder or self._own) / name
        saved = path.read_bytes() if path.exists() else b""
        # With a flipped bit in the term of its orders, a mover could ignore every leader for ever.
        return saved[HASH_BYTES:] if saved[:HASH_BYTES] == blake3(saved[HASH_BYTES:]).digest() else None

    def _save(self, name: str, data: bytes, folder: Path | None = None) -> None:
        replace_file((folder or self._own) / name, blake3(data).digest() + data)

    def _scan(
        self, path: str, name: str | None, chunk_bytes: int, listing: Path, symlinks: Symlinks
    ) -> tuple[Tree, Manifest, bytes | None]:
        """Also returns the tree's fingerprint, if it has one."""
        if not is_bucket_url(path):
            return scan(path, name, chunk_bytes, listing, self.hasher, Bounds(self._roots, self._folder), symlinks)
        if self._buckets is None:
            raise Invalid("path", f"{path!r} is outside this site's roots (it has none in a bucket)")
        for copy in list(self._copies.values()):
            one, other = sorted((f"{path.rstrip('/')}/", f"{copy.location}/"), key=len)
            if copy.has_replica and other.startswith(one):  # a repair or a removal would not spare it
                raise Invalid("path", f"{path!r} overlaps the replica of {copy.dataset.folder}; submit that instead")
        return *self._buckets.scan(path, name, chunk_bytes, listing, self.hasher), None

    def _discard(self, folder: Path) -> None:
        """Takes a dataset's folder away. The next sweep deletes it."""
        move_folder(folder, self._through_fence(self._folder / "removed" / f"{folder.name[:64]}.{uuid.uuid4().hex}"))
        sync_path(folder.parent)

    def _copy(self, manifest: Manifest) -> DiskCopy:
        return DiskCopy(self._context, manifest)
