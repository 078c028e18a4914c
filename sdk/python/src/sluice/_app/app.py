"""`App`, which joins every kind of declaration."""

from .configured import ConfiguredTools
from .durable import Workflows
from .functions import Functions
from .records import Collections
from .steps import Steps
from .transactional import TransactionalFunctions


class App(Functions, ConfiguredTools, Collections, TransactionalFunctions, Steps, Workflows):
    """A program's own tools, and the worker that runs them. docs/python.md is its guide.

    Declare functions, collections, steps and workflows, and use `with app:` while the process should serve.
    """
