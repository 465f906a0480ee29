"""An asyncio client for Weft. Begin with `Weft`."""

from ._client import Weft
from ._errors import WeftError
from ._member import Member
from ._messages import Loss, Message
from ._publisher import Ack, Publisher
from ._reader import Reader

__all__ = ["Ack", "Loss", "Member", "Message", "Publisher", "Reader", "Weft", "WeftError"]
