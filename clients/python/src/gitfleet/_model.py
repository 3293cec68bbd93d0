from pydantic import BaseModel, ConfigDict


class Model(BaseModel):
    """An object in a response. Fields that a newer server adds are ignored."""

    # The input of a validation error may contain a token.
    model_config = ConfigDict(extra="ignore", hide_input_in_errors=True)
