"""Which neighbour may fetch which dataset from this site. Knowing a dataset's id gives no right to it."""

from duecast.model.orders import Orders


class Readers:
    def __init__(self) -> None:
        self._datasets: dict[str, set[str]] | None = {}
        """For each neighbour. None under a controller of an earlier version, which does not say."""

    def allow(self, neighbour: str, dataset: str) -> bool:
        return self._datasets is None or dataset in self._datasets.get(neighbour, ())

    def update(self, orders: Orders) -> bool:
        """Returns whether anything has changed.

        A right lasts for as long as a request needs the dataset here. A neighbour that no longer hears the controllers
        goes on with its last orders, and may well land in time by them.
        """
        before, self._datasets = self._datasets, None
        if orders.readers is not None:
            needed = {duty.dataset.id for duty in orders.duties}
            self._datasets = {neighbour: datasets & needed for neighbour, datasets in (before or {}).items()}
            for neighbour, datasets in orders.readers.items():
                self._datasets.setdefault(neighbour, set()).update(datasets)
        return self._datasets != before
