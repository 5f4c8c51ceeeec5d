from tests.deployment.conftest import config, config_path

__all__ = ["config", "config_path"]
